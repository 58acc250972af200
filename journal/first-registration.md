# A first message registered `EndToEndId` for ever

**Found** as a documented limit, and reproduced by a model tester's script `k12_first_message_registers_end_to_end_id`. After one test message, two customers' payments with the `EndToEndId` RENT collided.

**Cause.** A first message registered the first element that it had.

**Fix.** It registers only `UETR` or `TxId`. Until an element is registered, a transaction with neither gets CH21, which names `pelham register EndToEndId`.

**Test.** `a_first_message_does_not_register_its_end_to_end_id` failed before the fix.

Paying it without a registration would keep old programs working, but it could race a copy with a `UETR`, with which it has no guard in common.

**Cost.** A new bank that sends only `EndToEndId` needs that command once.

**Limit.** A registration that 0.3.0 made stays. Connectors and creditors cache it as permanent, and two elements in force at once could pay twice.
