# A `TxId` was confused with an earlier `EndToEndId`

**Found** by a model tester. With `EndToEndId` registered, a new payment whose `TxId` was the `EndToEndId` of an earlier one got AM05 and `ORIGINAL-ACSC`.

**Cause.** The [first fix](end-to-end-id-as-transaction-id.md) told the two apart only if the earlier payment had a `TxId` of its own.

**Fix.** Without one, it is another payment unless both have one `EndToEndId`, or one `MsgId` and the same values. That is the rule of the opposite order.

**Test.** `a_transaction_id_may_be_the_end_to_end_id_of_a_payment_without_one` failed before the fix.

**Cost.** A transaction with other values that got this false AM05 from 0.3.0 left no entry, and settles if it is sent again.
