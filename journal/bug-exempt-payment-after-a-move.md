# After a move, a payment with two keys counts as a copy of the other type

**Found by** a model tester, who sent random sequences of payments to a bank that moved and to one that did not. [The search after a move](bug-copy-after-a-move.md) caused it.

**Steps.** A bank has `UETR` for pacs.008 and `EndToEndId` for pacs.009. It pays a pacs.008, and the creditor bank moves. An equal pacs.009 with its own `UETR` and `TxId` gets AM05 with `ORIGINAL-ACSC`. Without the move it settles, because the [manual](../docs/integration/iso20022.md#duplicates) exempts it.

**Cause.** `build_keyed_transfer` omits the type key of a payment that has two keys. `find_key_of_former_creditor` looks it up regardless.

**Fix.** Both use `derive_group_type_key`. A copy that shares the `UETR` or the `TxId` as a key is still stopped, because neither key covers the creditor.

**Test.** `a_payment_with_two_keys_stays_exempt_after_its_bank_has_moved`.
