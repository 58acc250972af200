# A refusal after a key loss left the fallback id unused

**Found** by a model tester, with the script `lost_key_refusal_pays_after_restore`; also in 0.4.0. A transaction's registered `EndToEndId` was the `TxId` of an unreadable payment.
It got AM05, the bank paid with new references, and the same bytes settled after the key was restored.

**Cause.** The other payment's record held the transfer id, so no refusal was stored. Once that record was readable, the transaction took its fallback id.

**Fix.** If an unreadable record holds the id of the registered `EndToEndId`, `record_lost_key_refusal` uses up the fallback id.
While the record is unreadable, `with_unused_id` ignores that refusal, so a retry is still told that its original may have settled.

**Test.** `a_refusal_by_registered_end_to_end_id_is_final_after_a_key_is_restored` failed before the fix.

**Cost.** One commit for such a refusal. A refusal of an earlier release left no entry, so it cannot be distinguished from a first submission, and can still settle after a restore. `known_issue_refused_payments_of_the_program_0_4_settle_after_a_key_is_restored` shows it.
