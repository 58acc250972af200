# After a key loss, a `TxId` of 32 digits counted as a return's id

**Found** by a model tester, with the script `numeric_transaction_id_cannot_be_returned`. Every return of such a payment got PDNG if the 13th digit was 5.

**Cause.** The text parses as a UUID, and [an earlier fix](return-by-location-after-key-loss.md) tested only its version.

**Fix.** The variant must match too. It has no cost.

**Test.** `an_unreadable_payment_with_a_transaction_id_of_32_digits_is_returned` failed before the fix.

**Open.** If the 17th digit is also 8, 9, a or b, only the payload distinguishes the id from a return's, and accepting it would let a return be returned. `known_issue_an_unreadable_payment_whose_transaction_id_is_a_version_5_uuid_is_not_returned` shows it.
