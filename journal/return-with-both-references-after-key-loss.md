# After a key loss, a return with `OrgnlTxId` and `OrgnlUETR` stayed PDNG

**Found** by a model tester, with the reproduction script `return_stays_pending_after_key_loss`. The debtor had registered `TxId`.

**Cause.** An [unreadable original](pending-after-key-loss.md) counted only under the first stated reference, which was the `UETR`. A pacs.028 about a return also needed the original's payload.

**Fix.** The `TxId` counts if the record of the stated `UETR` is in the payment's block. Any other `UETR` may be that of another payment, and still gives PDNG. A pacs.028 compares the references that the return states if the original is unreadable.

**Test.** `a_return_with_both_references_finds_the_payment_whose_id_is_its_transaction_id` failed before the fix.
