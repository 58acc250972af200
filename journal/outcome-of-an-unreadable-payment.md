# A transaction got the outcome of another, unreadable payment

**Found** by a model tester, with the script `lost_key_reports_other_outcome`. After a key loss, a rejected payment got ACSC, and a settled one AM04.

**Cause.** An unreadable entry with equal values counted as a copy if its id followed from the transaction's `TxId`. An unregistered `TxId` may be reused, or be another payment's `EndToEndId`.

**Fix.** The id must follow from a reference that no other payment may have (`has_unique_id`). Any other unreadable entry gives AM05 without an outcome, because `ORIGINAL-ACSC` or `ORIGINAL-RJCT-AM04` would be the same guess.

The tester's randomized checker showed two gaps in the first version. A registered `TxId` may be the other type's registered `EndToEndId`, so there it gives AM05 with the holder's outcome, as it does with the key.
And a pacs.028 about a newly refused transaction got the holder's ACSC, so the refusal marks the `TxId` as reused.

**Test.** `a_transaction_id_never_gives_the_outcome_of_an_unreadable_end_to_end_id` and `a_transaction_id_never_gives_acsc_for_an_unreadable_end_to_end_id_of_the_other_type` failed before the fix.

**Cost.** After such a refusal, the `TxId` alone no longer selects the holder for a return or a status request. If the entry under a registered `EndToEndId` is a rejection, and an unreadable payment has settled under the `TxId`, the answer has no outcome. Preferring the own entry would be wrong for a copy of the settled one.
