# A validator that omitted a batch's entries kept its rank

**Found by** a review of the batched look-ups. A model tester then showed it on real processes.

**How it showed.** A debtor's own validator answered each `EntriesByKey` at once with an empty list. The client asked it again for each half, and at last for each entry. No answer was wrong.

| reads for the repeat of a message with 3,000 expired reservations | before | after |
| --- | --- | --- |
| the validator is honest | 350 | 403 |
| it omits the entries | 5,287, in 1.5 s | 422, in 0.3 s |
| it also denies each id | 14,580, in 1.7 s | 934, in 0.3 s |

**Cause.** Each verified answer counted as complete, and the fastest validator with complete answers is asked first.

**Fix.** An answer is complete only if it has each requested entry, or requested entries of 16 blocks. Any other is partial, and lowers its validator's rank.
It is not invalid, because an honest validator that lags or cannot read its archive sends it too.

**Test.** `validator_that_omits_entries_loses_its_rank`.
