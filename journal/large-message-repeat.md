# A large message never got its outcomes after a key rotation

**Found** by a model tester, with the reproduction script `large_message_stays_pending`. At a round trip of 30 ms, three repeats of 10,000 transactions each left almost all PDNG. The script `reused_txids_stay_pending` showed the same for a message whose `TxId` values were in use.

**Cause.** Guards that are encrypted again conflict with their first copies. Each transaction then made five look-ups and three reads of one payload, 32 at a time and in one queue, so none finished before all did.

**Fix.** A transaction first reads the entry of its own id, and is done if that has all its references. The payload reads of a submission are combined into batches.

**Test.** `a_large_message_gets_its_outcomes_after_a_rotation` checks the answers for 2,000 transactions, but passed before the fix too: on loopback only a time limit shows the bug, and a test with one would fail on a busy machine. The script shows it, and `a_repeat_whose_guards_conflict_needs_no_search_and_reads_its_payloads_in_batches` counts the reads instead.
