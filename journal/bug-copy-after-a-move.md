# A copy paid again after its creditor bank had moved

**Found by** a model tester of [the copy keys](bug-copy-without-a-common-key.md). No recent change caused it.

**Steps.** A bank with `unique_transaction_id = false` pays an indirect participant, which then moves to another member. A copy with a regenerated `UETR` pays again. So does a copy of the other message type, under different registered elements.

**Cause.** A copy key covers the creditor, which is the settling member.

**Fix.** Under those settings, a transaction first looks up the copy keys that it would have had under each earlier member of its creditor bank. If another payment has one, the transaction is sent with that key, and so is an ordinary duplicate.

| other option | why not |
| --- | --- |
| no creditor in the key | a bank with a constant `TxId` and no `EndToEndId` could not pay one amount to two banks in one message |
| the bank's identifier in the key | a copy may name the same bank by another identifier |

**Cost.** Up to two look-ups for each earlier member, only for a bank that has moved. The default settings have none.

**What stays open.** The copy pays if its original is still in flight, or if the move has left no [tombstone](directory-tombstones.md). It also pays through a connector with the default settings, if the original had `unique_transaction_id = false`.

**Tests.** `a_copy_is_a_duplicate_after_its_creditor_bank_has_moved` and `known_issue_a_copy_under_another_setting_pays_again_after_its_creditor_bank_has_moved`.
