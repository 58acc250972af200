# A first message registered `EndToEndId` for ever

**Found** as a documented limit, and reproduced by a model tester's script `k12_first_message_registers_end_to_end_id`. After one test message, two customers' payments with the `EndToEndId` RENT collided.

**Cause.** A first message registered the first element that it had.

**Fix.** It registers only `UETR` or `TxId`. Until an element is registered, a transaction with neither gets CH21, which names `pelham register EndToEndId`.

**Test.** `a_first_message_does_not_register_its_end_to_end_id` failed before the fix.

Paying it without a registration would keep old programs working, but it could race a copy with a `UETR`, with which it has no guard in common.

**Cost.** A new bank that sends only `EndToEndId` needs that command once.

**Limit.** A registration that 0.3.0 made stays. Connectors and creditors cache it as permanent, and two elements in force at once could pay twice.

No automatic repair exists. A first message and `pelham register EndToEndId` wrote the same entry, so the ledger cannot tell them apart. A bank that ran the command may draw a new `UETR` for each retry, and paying a second
transaction with one `EndToEndId` would then pay twice. So that transaction gets AM05, and settles with a new `EndToEndId` and new references. A command that changes a registration was not built:
it would have to fence every running connector. `known_issue_an_end_to_end_id_that_a_first_message_registered_stays` shows the limit.
