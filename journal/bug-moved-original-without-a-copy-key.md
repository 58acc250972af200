# After a move, a copy paid again if its original had only its `TxId` as a key

**Found by** a model tester, who sent 1,680 kinds of copy to a bank that had moved and to one that had not. Four paid only after the move. No recent change caused it.

**Steps.** A payment under the default settings has no copy key if it has a type key, or if release 0.7.0 made it. Its creditor bank moves. A copy with a regenerated `UETR` goes through a connector with `unique_transaction_id = false`, and paid again.

**Cause.** That connector compares a payment with the holder of its `TxId`, and required the same creditor. [The search after a move](bug-copy-after-a-move.md) looks up only copy keys.

**Fix.** The holder may also have paid another member of the copy's creditor bank. Its message must then name a bank that leads to the copy's creditor.

**Cost.** One read of the holder's payload, only if its references, currency and amount are equal too. If its key is lost, the payment is PDNG until it is resolved, as it would be without the move.

**Test.** `the_holder_of_a_transaction_id_is_an_original_only_if_its_own_bank_has_moved`.
