# An unreadable alias of 0.2.0 let a payment be made twice

**Found** by a model tester, with two scripts. Both cases need a key loss, and releases 0.4.0 and 0.5.0 have them.

| script | cause | fix |
| --- | --- | --- |
| `unreadable_alias_lets_copy_pay`: a copy that adds a `TxId` and omits the `UETR` paid again | the substitute for the unreadable claim had the copy's `TxId`, so the rule for concurrent copies made the copy the first | the substitute has no `TxId` unless that has an alias too |
| `alias_refusal_pays_after_restore`: a recurring payment got AM05, and settled after the key was restored | its transfer id was the alias, so no refusal was stored | `record_lost_key_refusal` uses up the id of the registered element, or its fallback id |

**Tests.** `an_unreadable_alias_stops_a_copy_that_adds_a_transaction_id` and `a_refusal_by_an_unreadable_alias_is_final_after_a_key_is_restored` failed before the fix.

The first fix left a transaction PDNG if another payment had its fallback id, as the tester's `fuzz_lost_keys` showed with the seed 2. `an_unreadable_alias_gives_am05_if_another_payment_has_the_fallback_id` failed with it.
It also kept the `TxId` in the substitute, which then selected an unrelated payment with that id: `an_unreadable_alias_of_a_message_selects_no_payment_by_the_transaction_id`.

**Cost.** After a key loss, a distinct transaction with a `TxId` and with the `MsgId` and `EndToEndId` of one of 0.2.0 gets AM05, as one without a `TxId` already did.

**Open.** The same fuzzer showed these cases, and no fix was attempted:

- Without a migration before the key loss, a copy without a `UETR` pays again if another settled payment with its values has its `TxId` as transfer id. `find_earlier_id` takes that payment for the copy's own. `known_issue_an_unreadable_alias_stops_no_copy_if_an_equal_payment_has_its_transaction_id` shows it. It also happens [without a key loss](alias-with-used-transaction-id.md).
- After a key is restored, a duplicate's ACSC or AM05 can become AB03, if a transaction with its registered `EndToEndId` was resolved. Without the key, the payment under the duplicate's `UETR` counts as its original. With the key their `EndToEndId`s differ, so `select_entry` prefers the closed id. `known_issue_a_duplicate_with_a_resolved_end_to_end_id_gets_ab03_after_a_key_is_restored` shows it for ACSC. That AB03 has `ORIGINAL-ACSC`.
- An AM05 that an earlier release gave because of an unreadable alias left no entry, so the transaction can settle after the key is restored: `known_issue_refused_payments_of_the_program_0_5_settle_after_the_key_of_an_alias_is_restored`.
