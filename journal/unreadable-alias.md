# An unreadable alias of 0.2.0 let a payment be made twice

**Found** by a model tester, with two scripts. Both cases need a key loss, and releases 0.4.0 and 0.5.0 have them.

| script | cause | fix |
| --- | --- | --- |
| `unreadable_alias_lets_copy_pay`: a copy that adds a `TxId` and omits the `UETR` paid again | the substitute for the unreadable claim had the copy's `TxId`, so the rule for concurrent copies made the copy the first | that rule ignores an unreadable claim |
| `alias_refusal_pays_after_restore`: a recurring payment got AM05, and settled after the key was restored | its transfer id was the alias, so no refusal was stored | `record_lost_key_refusal` uses up the id of the registered element, or its fallback id |

**Tests.** `an_unreadable_alias_stops_a_copy_that_adds_a_transaction_id` and `a_refusal_by_an_unreadable_alias_is_final_after_a_key_is_restored` failed before the fix.

The first fix left a transaction PDNG if another payment had its fallback id, as the tester's `fuzz_lost_keys` showed with the seed 2. `an_unreadable_alias_gives_am05_if_another_payment_has_the_fallback_id` failed with it.

**Cost.** After a key loss, a distinct transaction with a `TxId` and with the `MsgId` and `EndToEndId` of one of 0.2.0 gets AM05, as one without a `TxId` already did.
