# `submit` compared other ids than the transfer ids

**Found** by a model tester, with the reproduction script `submit_compares_wrong_ids`. Two files with one registered `TxId` raced, and two distinct returns without `RtrId` stopped the command.

**Cause.** The check used each credit transfer's first element, not the registered one. The id of a return without `RtrId` omitted `MsgId`.

**Fix.** A second pass compares the ids of the registered element. It is separate because one payment's `TxId` may equal another's `EndToEndId`. The element comes from its summary, which needs no archive. If the ledger does not answer, nothing is sent and the exit code is 3.

**Tests.** `inputs_are_compared_by_the_registered_element` and `returns_without_a_return_id_are_compared_by_their_message_ids` failed before the fix.

**Cost.** One round of look-ups for each message type, in a command with several inputs.

The first pass still compared a sole `EndToEndId` with other inputs' `TxId`, as a model tester's script `submit_refuses_distinct_payments` showed. It now omits those: `an_end_to_end_id_may_be_the_transaction_id_of_another_input`.
