# After a key loss, a return with `OrgnlTxId` and `OrgnlUETR` stayed PDNG

**Found** by a model tester, with the reproduction script `return_stays_pending_after_key_loss`. The debtor had registered `TxId`.

**Cause.** An [unreadable original](pending-after-key-loss.md) counted only under the first stated reference, which was the `UETR`. A pacs.028 about a return also needed the original's payload.

**Fix.** The `TxId` counts if the record of the stated `UETR` is one of the guards that directly precede the payment. Any other `UETR` may be that of another payment, and still gives PDNG. A pacs.028 compares the references that the return states if the original is unreadable.

**Test.** `a_return_with_both_references_finds_the_payment_whose_id_is_its_transaction_id` failed before the fix.

The first fix accepted any record in the payment's block. A model tester's script `return_pays_with_other_uetr` then paid a return that mixed the references of two payments of one message. The test now sends its payments in one message, and failed with that fix.

**Cost.** One more read of the original's payload. Under a lost key, a block is read once if other guards lie between the record and the payment.
