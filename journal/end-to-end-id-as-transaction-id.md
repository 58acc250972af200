# An `EndToEndId` collided with another payment's `TxId`

**Found** by a model tester, with the reproduction script `end_to_end_id_equals_other_txid`. A bank with two counters got AM05 and `ORIGINAL-ACSC` for a new payment.

**Cause.** Both elements map to the same ids, so the record of a `TxId` used up a later transfer id. In the other order, two transactions without a `UETR` were taken for one.

**Fix.** If a record with another `EndToEndId` holds the id, the payment takes a fallback id that follows from it. Every copy decides alike, and returns and status requests try that id too. A payment with a `TxId` of its own is no copy of one whose `TxId` is its `EndToEndId`.

**Test.** `an_end_to_end_id_may_be_the_transaction_id_of_another_payment` failed before the fix.

The first fix also took the fallback id where `TxId` was registered, and then no longer compared a `TxId` that equalled the `EndToEndId`, so such a copy paid twice. A resolution ignored the fallback id. A model tester showed both (`fallback_id_skips_txid_check`, `resolve_reports_other_payment_as_original`), and the tests in `crates/cli/tests/connector/fallback_ids.rs` failed before their fix. A transaction without a `TxId` that has the other payment's `MsgId` and values now stays a duplicate.

Separate ids for the two elements would be simpler, but a CSV row must still conflict with a `TxId`, and the stored records would not move.
