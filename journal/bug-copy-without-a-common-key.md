# Two settings let a copy pay again

**Found** in a review, and reproduced by a model tester. With different registered elements, a pacs.009 with the `EndToEndId` and the values of a settled pacs.008 paid again.
With `unique_transaction_id = false`, so did a copy with a regenerated `UETR`.

**Cause.** The only keys were `UETR` and a unique `TxId`. Each setting let a copy have neither.

**Fix.** Under those settings a payment has a *copy key*: a hash of its `EndToEndId`, settlement date, creditor, currency and amount, with the reusable `TxId` or without the message type. Without a date or an `EndToEndId`, it has `MsgId` too.
The default settings got no further key, until [connectors that disagree](bug-copy-under-another-setting.md) needed one.

| other option | why not |
| --- | --- |
| refuse different elements | registrations are for ever, so it helps no existing member |
| `EndToEndId` itself as a key | a bank that registers `UETR` may repeat it every month |
| the content's digest in the key, which is exact | a key is public, so members could confirm a guessed name or IBAN. A MAC would change with the client key |
| always `MsgId` | a regenerated message has a new one |

**Cost.** One more entry for such a payment. Two real payments with all those values equal are refused as copies, [unless they have one type and no reused `TxId`](bug-copy-key-refuses-another-payment.md).

**Still open.** Payments of 0.7.0 have no copy key, and neither has one from before the other type's registration.

**Tests.** `a_copy_of_the_other_type_is_a_duplicate_under_any_two_elements`, `a_reusable_transaction_id_still_stops_a_copy_with_a_regenerated_uetr`, and the payment model.
