# Resolutions of a transaction with an unknown creditor or currency

**Found** by a model tester who read the code, and reproduced by the tests below. Such a transaction has no values, so its [resolution](resolve-before-due.md) sends no guards, and writes records instead.

| symptom | cause | fix |
| --- | --- | --- |
| with a reused `TxId`, it stayed AM03, and could pay once the currency was added | any holder of the `TxId` counted as a corrected copy | one with another `UETR` and `MsgId` does not, and the record takes the second guard id |
| after AB03, a copy of the other message type, with no `UETR` or `TxId` in common, was sent | the content id needs the creditor's index and the currency's exponent, so none was recorded | a *closure*, whose id follows from `MsgId`, `EndToEndId` and the stated amount, replaces the copy's content id |

**Tests.** `a_transaction_with_an_unknown_currency_and_a_reused_transaction_id_can_be_resolved` and `a_resolution_with_an_unknown_creditor_or_currency_stops_a_copy_of_the_other_type` failed before the fix.

**Cost.** A transaction with a content guard looks the closure up first, unless its currency and its creditor's names date from the genesis. A guard would need no read, but would be a fourth, and would collide between payments to different banks.

**Limit.** Such a copy that is already in flight during the resolution is not stopped. The creditor or currency must then be added between the resolver's check and its commit.

A resolution beside a possible corrected copy [was fixed later](resolution-beside-corrected-copy.md).

**Open.** A model tester found that the resolution gives AB03 after a corrected copy has settled, if they have no `UETR` or `TxId` in common: `known_issue_an_unknown_creditor_gets_ab03_after_a_corrected_copy_of_the_other_type`. Finding that copy takes the content id of every member and currency. No fix was attempted.
