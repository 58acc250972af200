# A respelled row paid again if its original had a fallback id

**Found** by a model tester who read the code, and reproduced by the test below. One payment had the `TxId` 0042, the next the registered `EndToEndId` 0042, and the row `42` repeated the second.

**Cause.** The look-up of the spelling `0042` led to the first payment, whose values differ. The second is under its [fallback id](end-to-end-id-as-transaction-id.md).

**Fix.** If a spelling's id is in use, its fallback id is looked up too.

**Test.** `a_row_with_another_spelling_of_a_fallback_id_is_refused` failed before the fix.
