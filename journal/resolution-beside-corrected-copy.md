# A resolved transaction paid once its creditor or currency was added

**Found** by a model tester's random test. `resolve` kept CNOR or AM03 and stopped nothing if another payment had the `TxId`, and either the `MsgId` or no `UETR`.

**Cause.** That payment may be the corrected copy, and [without values](resolution-without-values.md) nothing tells the two apart. AB03 would make the bank pay a settled payment again, so the resolver left the id unused.

**Wrong guess.** Closing the id silently fails, because the next resolution reports that closure as AB03.

**Fix.** The id gets a record that leads to itself, as for other refused transactions. That stops the transaction and states no outcome. The answer is AM05 with the cause, or with the outcome of a [settled](rejection-beside-settled-copy.md) payment that has the id itself.

**Test.** `a_resolution_stops_a_transaction_beside_a_possible_corrected_copy` paid after the resolution before the fix. Two expectations of `a_transaction_with_an_unknown_currency_and_a_reused_transaction_id_can_be_resolved` stated the bug, and changed from AM03 to AM05.
So did one CNOR in `resolving_an_invalid_transaction_never_contradicts_a_corrected_copy`.

**Cost.** Two more records. A corrected message then needs new references, as after every resolution.
