# An unreadable payment was compared as if it had no references

**Found** by a model tester, with the script `lost_key_pays_refused_duplicate`. A duplicate that had got AM05 settled when the same bytes were sent after a key loss.

**Cause.** The search built a record with empty references for an unreadable payload. Its `MsgId` then differed from every other, so the `TxId` counted as reused.

**Fix.** `fetch_references` returns `None` for such a payload, unless it is too short for a message, and each caller treats that as a possible match. The refusal uses up the transaction's id, so it remains if the key is restored.
A search for the same mistake found three more cases:

| after a key loss | before | now |
| --- | --- | --- |
| a copy with a `UETR`, of a payment without guards under its `EndToEndId` | paid again | AM05 |
| a settled transaction with a reused `TxId`, after its deadline | TM01 | ACSC, or AM05 with `ORIGINAL-ACSC` |
| a settled transaction that only an unreadable record leads to, after its deadline | TM01 | AM05 |

**Test.** `a_refusal_by_transaction_id_is_final_after_a_key_is_lost_and_restored`, `an_unreadable_payment_under_an_unregistered_end_to_end_id_stops_its_copy` and `an_unreadable_settlement_is_not_reported_as_late` failed before the fix.

**Cost.** A new payment that reuses the `TxId` of an unreadable one gets AM05, as it already did if that `TxId` had a record. So does one with the `EndToEndId` and the values of an unreadable payment that was sent under that id before the registration.
