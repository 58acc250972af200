# A notice to a removed member was ACTC

**Found** by two model testers, with the reproduction scripts `notice_delivered_to_removed_member` and `notice_to_removed_member`.

**Cause.** The ledger exempts a removed member from the key check, and the amount 0 gives `invalid_amount` before `creditor_removed`. The notice was encrypted to the sender's own key.

**Fix.** A notice to a removed member gets AC04. A removal can still precede the commit, so ACTC also needs a configuration, read afterwards, in which the receiver had a key at that height. The ledger's rules are unchanged.

**Test.** `a_notice_to_a_removed_member_is_rejected` failed before the fix. It does not cover the race, in which the sender's stream still shows `delivered`.

**Cost.** One more read for each notice.
