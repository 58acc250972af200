# An expired record passed for a closed id

**Found** by two model testers, with the reproduction scripts `settled_payment_expired_by_txid`, `expired_transaction_blocks_references` and `expired_transaction_id_blocks_others`. A settled payment was `expired` by its `TxId`, and one resolved payment blocked its `TxId` for all others.

**Cause.** `is_closed_id` was true of every expired entry with the amount 0. The records of a resolved or expired transaction are such entries.

**Fix.** It excludes records, so each caller follows the record to its payment. The review of the callers found one more gap: a second attempt that met a closed guard reported AB03 without closing the transaction's other ids. It now searches again.

**Test.** `an_expired_record_is_no_closed_id` failed before the fix. No test shows the second gap, which needs a race.
