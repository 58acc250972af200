# A copy paid again after its creditor bank had moved

**Found by** a model tester of [the copy keys](bug-copy-without-a-common-key.md). No recent change caused it.

**Steps.** A bank with `unique_transaction_id = false` pays an indirect participant, which then moves to another member. A copy with a regenerated `UETR` pays again. So does a copy of the other message type, under different registered elements.

**Cause.** A copy key covers the creditor, which is the settling member.

**Fix.** A transaction first looks up the copy keys that it would have had under each earlier member of its creditor bank. If another payment has one, the transaction is sent with that key, and so is an ordinary duplicate.

| other option | why not |
| --- | --- |
| no creditor in the key | a bank with a constant `TxId` and no `EndToEndId` could not pay one amount to two banks in one message |
| the bank's identifier in the key | a copy may name the same bank by another identifier |

**Cost.** Up to two look-ups for each earlier member, only for a bank that has moved. At first the default settings had none, so a connector with them paid the copy of a payment under `unique_transaction_id = false`.

## What stays open

The copy pays if its original is still in flight, or if the move has left no [tombstone](directory-tombstones.md). For the first case:

| option | result |
| --- | --- |
| the payment also takes the key under the earlier member | built, and it stopped the copy. But a payment to that member itself with the same references and amount then got AM05 with `ORIGINAL-ACSC`, at any time after the move. A group also has no room for it beside a `TxId` or a type key |
| that key only soon after a move | a tombstone has no date |
| close the earlier key before paying | a close is final, so after a rejection it would refuse each new attempt |
| no creditor in the key of a payment with an `EndToEndId` | a payment that was returned could not go to the corrected bank on that day |

Only the first was built. A group has room for two keys, and takes each one that it checks. A fix needs a key that the ledger checks and does not take, which is a new kind of instruction.

**Tests.** `a_copy_is_a_duplicate_after_its_creditor_bank_has_moved` and `a_copy_under_another_setting_is_a_duplicate_after_its_creditor_bank_has_moved`. The first option passes `known_issue_concurrent_copies_pay_twice_if_their_creditor_bank_moves_between_their_checks` without its panic, and fails `equal_payments_to_a_moved_bank_and_to_its_former_member_are_no_copies`.
