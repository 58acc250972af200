# A copy paid again under another `unique_transaction_id`

**Found** in a review of [the copy keys](bug-copy-without-a-common-key.md).

**Steps.** A bank with `UETR` registered pays with the default setting. It then sets `unique_transaction_id = false`, as it must once it has reused a `TxId`, or it has that setting at only one connector. A copy with a regenerated `UETR` pays again.

**Cause.** The default gives a payment its `TxId` as a key, and the setting gives it a copy key instead. The two share nothing.

**Fix.** With the setting, a connector asks whether the `TxId` has an entry. If its payment has the same copy key, the transaction is sent with that `TxId` as its key, so it is an ordinary duplicate. This also covers the payments of 0.7.0 under the default setting.
If that payment's payload key is lost, its date cannot be compared, and the transaction is unverified.

**Cost.** One batched presence check for each payment under the setting, and a payload read if the `TxId`, `EndToEndId` and values are equal. The default setting has none.

**Test.** `a_reusable_transaction_id_stops_a_copy_of_a_payment_that_has_it_as_a_key`.

**What stays open.** The copy pays if it goes through a connector that *lacks* the setting, or overtakes an original that is still in flight. Test: `known_issue_a_regenerated_uetr_pays_again_through_a_connector_that_lacks_its_banks_setting`.
