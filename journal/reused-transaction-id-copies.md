# A copy paid again if a third payment had its `TxId` first

**Found** by a model tester, with the reproduction script `copy_pays_again_after_txid_reuse`. `EndToEndId` was registered, and the copy had no `UETR`.

**Cause.** A transaction whose `TxId` was in use took one other guard id, which depended on whether it had a `UETR`. Two copies could take different ones. The same held for two with `UETR`s if a third had their `MsgId`, and for two without one.

**Fix.** It also records the `TxId` with `MsgId` and `EndToEndId`; with a `UETR`, the `TxId` with `MsgId` and the values, and with the values; without one, the `TxId` as such. Each pair that the duplicates table calls one payment now shares an id. These records are committed with the marker of the reuse, before the payment, so they add no commit.

**Test.** `a_copy_pays_nothing_although_a_third_payment_had_its_transaction_id_first` failed before the fix.

**Cost.** Two or three more records for such a transaction. Two racing copies can each win one of them, and then both get AM05 and neither pays.

A payment of 0.3.0 gets them from a [migration](missing-records-of-earlier-releases.md).
