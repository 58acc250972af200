# A CSV row repeated a payment whose `TxId` another had too

**Found** by a model tester. Release 0.2.0 paid a message with the `TxId` 000042, a later message used that `TxId` again, and the row `42` repeated the first, also after `pelham migrate`.

**Cause.** That release left the id of a `TxId` unused, so the later payment took it without marking a reuse. The migration only checked that the id had an entry, and a row did not wait for that migration.
The same mistake was in the scan for large files: it omitted rejected transfers, so it ruled out a `TxId` that a rejection had first.

**Fix.** The migration reads the id's record, and marks the reuse if that is another payment's. A row waits for it if one of its spellings belongs to another payment. The scan keeps the ids of rejections.

**Tests.** `a_row_repeats_no_message_of_0_2_whose_transaction_id_was_reused` and `a_large_file_is_checked_for_a_transaction_id_that_a_rejected_transfer_had_first` both paid twice before the fix.

**Cost.** The migration reads one more record for each message of 0.3.0 with a `TxId` beside its id.

## A command with other values

A model tester also paid 99.00 under the `TxId` of a 0.2.0 message of 100.00 (`released_transaction_id_is_no_conflict`), because an alias shows a `TxId` only to a transfer with the same values.

**The attempt failed.** I made a member with aliases wait for the migration before any transfer whose id may be a `TxId`. A model tester showed the cost (`transfer_waits_for_archive_after_0_2`): no new id paid in an archive outage,
and after 60,000 messages the first payment took about 3 minutes. That is worse than the bug, so I undid it. Only the payloads hold those `TxId`s, so nothing cheaper finds them, and `pelham migrate` closes the case.
`known_issue_before_the_migration_a_command_pays_another_amount_under_a_transaction_id_of_0_2` shows it.

## Two payments that are now one

A model tester also had 0.1.0 pay two transactions with one `TxId`, `MsgId` and `EndToEndId`, and a row repeated the second (`csv_row_repeats_first_release_payment`). Today's rules call those one payment, so the migration marked no reuse.
It now does whenever the `TxId` leads to another entry. `a_row_repeats_neither_of_two_released_payments_that_differ_only_in_uetr_and_amount` failed before.
