# A transaction that 0.3.0 refused paid after the upgrade

**Found** by a model tester, with the reproduction script `released_rejection_pays_after_upgrade`. The bank had paid it again with new references, as documented, so a resend of the first message paid twice. No release had the bug.

**Cause.** Four fixes accept what 0.3.0 refused: an [`EndToEndId` that is an earlier `TxId`](end-to-end-id-as-transaction-id.md), [the reverse](transaction-id-as-end-to-end-id.md), the `TxId` of an [expired record](expired-records.md),
and an [`EndToEndId` that is a resolved id](resolved-id-expires-end-to-end-id.md). That release stored no refusal, because its rule gave the same answer each time.

**Fix.** The old rules still apply if the earlier entry precedes the member's first registration summary or migration marker, which only this release writes. A refused transaction's guards would be a more exact trace, but not every transaction has one.

**Tests.** `a_transaction_that_0_3_may_have_refused_for_a_shared_reference_never_pays` and `a_transaction_id_that_expired_before_the_upgrade_stays_used` paid before the fix.

**Cost.** A new transaction that shares such a reference with an entry from before the upgrade is refused, as it was, and needs a new reference.

**Wrong guess.** At first only a summary counted, so the records that `pelham migrate` writes passed for old ones. A model tester showed that (`new_payment_refused_after_migrate`), and `a_record_of_a_migration_stops_no_payment_with_that_end_to_end_id` failed before.
