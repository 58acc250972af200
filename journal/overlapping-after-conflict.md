# Overlapping messages both looked new if a guard conflicted

**Found** by two model testers: with a reused `TxId`, and across a key rotation or a change of the supervisor (`overlapping_messages_both_new_after_key_change`). Money moved once.

**Cause.** An entry that a look-up found after a conflict was judged by its height alone, not by the [markers](overlapping-submissions.md). And the marker of an attempt that a guard had stopped still counted, though it could precede the other submission's entry.

**Fix.** The markers decide for such an entry too. A submission discards those of a transfer once another submission's entry has blocked it.

**Test.** `of_overlapping_submissions_with_a_reused_transaction_id_exactly_one_is_new` failed before the fix.

**Cost.** A conflict with an entry above the start height waits for a look-up of the marker.
