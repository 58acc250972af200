# A transfer stayed unknown if its id was a record without a payment

**Found** by a model tester, with the reproduction script `dangling_record_gives_unknown`. A resolution had recorded a `TxId`, and then stopped because its `UETR` was in use.

**Cause.** A conflict with a record that led to no entry was treated like a failed read.

**Fix.** The record itself proves the conflict, which then has no outcome.

**Test.** `a_transfer_under_the_transaction_id_of_an_unsent_transaction_is_a_conflict` got exit code 3 before the fix.
