# After a key loss, a location with its `TxId` selects no payment of 0.2.0

**Found** by a model tester, with the script `migrated_transaction_id_is_no_proof`. The return gets PDNG. It settles with the `UETR`, or without the `TxId`.

**Cause.** [An earlier fix](return-by-location-after-key-loss.md) accepts only a guard in the payment's block. A migration's record is in a later block, and the creditor cannot read which payment it names.

**Not fixed.** Accepting any such record would let the location of one payment and the `TxId` of another settle, and the corrected copy would pay again. The documents state the exception.

**Test.** `known_issue_a_location_with_a_transaction_id_selects_no_unreadable_payment_of_0_2` shows it.
