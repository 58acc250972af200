# A copy of a 0.2.0 payment paid again under its fallback id

**Found** by a model tester, with the reproduction script `copy_of_0_2_payment_pays_under_fallback_id`. An unrelated payment had the copy's `EndToEndId` as its `TxId`. No release had the bug.

**Cause.** An alias was ignored if the copy's own id had any entry, because 0.1.0 may have paid both. The unrelated record counted too, and the copy then took its [fallback id](end-to-end-id-as-transaction-id.md).

**Fix.** Only an entry with the copy's values overrides an alias that leads to an entry.

**Test.** `a_copy_of_a_message_of_0_2_pays_nothing_after_a_record_has_taken_its_end_to_end_id` failed before the fix. **Cost.** One look-up in that case.

The same cause let a transaction pay that 0.2.0 had refused through an alias, once a migration had recorded its `TxId`. The tester's script `refusal_of_0_2_pays_after_upgrade` passes with this fix.

So does `copy_of_0_2_payment_gets_duplicate_rejection`, in which a copy that had got ACSC got AM05.
