# A concurrent payment got AM05, and then paid

**Found** by a model tester, with the reproduction script `concurrent_duplicate_rejection_pays_later`. Each `EndToEndId` was also the previous payment's `TxId`, and 30 of 1,200 were refused.

**Cause.** The choice of the [fallback id](end-to-end-id-as-transaction-id.md) preceded the search. A record that took the id in between passed for an original.

**Fix.** The choice follows the search, which is repeated if the id changes.

**Wrong guess.** I first checked again only if the search had found the id in use. But it reads the id a second time, when it follows the transaction's own guard, and 6 of 1,200 still failed.

**Test.** `concurrent_payments_whose_references_are_overlapping_counters_all_settle` failed in 6 of 6 runs before the fix, and passed in 12 of 12 after it.

**Cost.** One more search for a payment under a fallback id.
