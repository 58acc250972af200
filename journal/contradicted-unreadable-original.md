# An `OrgnlTxId` selected an unreadable payment by its `EndToEndId`

**Found** by a model tester's randomized key-loss checker, with the seeds 218 and 668. With `EndToEndId` registered, a pacs.028 about a refused transaction got the ACSC of the payment whose `EndToEndId` was that transaction's `TxId`. A pacs.004 and a notice use the same search.

**Cause.** All elements map to the same ids. One matching id without a reuse marker counted as proof, but a transaction that was never sent, or was refused for another reference, writes no marker.

**Fix.** `may_name_other_payment` gives PDNG in these cases:

| the request states | the ledger shows |
| --- | --- |
| `OrgnlMsgId` | a payload that is too short for a message |
| the `UETR` that is the id, and a `TxId` | another payment under that `TxId`, and no reuse marker |
| an unregistered `TxId` that is the id, with another `EndToEndId`, or with neither that nor a `UETR` | a possible message, and `EndToEndId` registered for either type |
| an unregistered `TxId` that is the id, `OrgnlMsgId`, and no `UETR` | no registration of `EndToEndId` |

The fix only removes selections, so no settled or closed return can pay through it. A payment whose first return is unreadable is still selected for a return, which then gets AM05.

**Tests.** `a_transaction_id_selects_no_unreadable_payment_with_that_end_to_end_id` and `references_that_the_ledger_contradicts_select_no_unreadable_payment` failed before the fix.

**Cost.** One payload read and a few look-ups, only after a key loss. With `EndToEndId` registered, `OrgnlTxId` alone no longer selects an unreadable payment with a payload of 200 bytes or more. An equal `OrgnlEndToEndId` or the location beside it does.

**Rejected rules.** A `TxId` without an entry is no contradiction, because a readable original is compared regardless of letter case. Neither is a `TxId` whose record precedes another payment, because a skipped first attempt leaves its guards there.

**Open.** The registered element still selects an unreadable payment whose other references differ, as in seed 218. Those references are only in payloads under the lost key, and refusing the request would refuse the correct one too.
`known_issue_the_registered_element_selects_an_unreadable_payment_with_other_references` shows it.
The same holds for the message type, if one type has `TxId` registered and the other `EndToEndId`: `known_issue_a_registered_transaction_id_selects_an_unreadable_payment_of_the_other_type`.
In seed 14, `OrgnlTxId` selects a transfer that is no message, although `OrgnlEndToEndId` is another payment's. A rule for that seems possible, but none was attempted. `known_issue_a_transaction_id_selects_an_unreadable_csv_row_despite_another_end_to_end_id` shows it.
Of 242 seeds, the checker flagged a wrong selection in 21 before the fix and in 13 after it. Apart from seed 14, those state the reference that is registered for the selected payment.
