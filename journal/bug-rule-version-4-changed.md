# An upgrade rewrote the history of release 0.7.0

**Found by** a model tester, before any release had the bug.

**Symptom.** On a network of 0.7.0, each upgraded validator reported a malformed checkpoint and replayed from height 0. After a joint restart a quorum certified other headers for all old heights. In a rolling upgrade each one exited as diverged.

**Cause.** Two changes had altered rule version 4 in place. `RuleState` and `RuleCommitment` had gained the field `bucket_digests`, whose length prefix changed every header even when it was empty.
And a block's expiries had become ordered by first entry, with a budget for each debtor, where 0.7.0 ordered them by deadline. No test compared version 4 with the released program.

**Fix.** Both apply from rule version 5. The two structures encode their new fields only from that version, which is their first field. Under version 4 a partitioned stream downloads all of its account's entries, as in 0.7.0.

**Tests.** `version_4.rs` in `crates/ledger/tests` pins the lengths of both encodings and the order of expiries. The reference model now runs both versions, and an activation between them.
