# A `TxId` that two payments of 0.2.0 share selects one (open)

**Found** by a model tester, with the script `unmigrated_transaction_id_selects_other_payment`. Under 0.2.0, a transfer's id was also the `TxId` of a message with a `UETR`. Before the debtor's `migrate`, a pacs.028 with only that `TxId` gets the transfer's status, and a pacs.004 settles against it. Release 0.4.0 has the bug.

**Cause.** `is_selected_by` trusts an absent reuse marker, and only the migration writes those for 0.2.0.

**Not fixed.** Requiring `has_all_records` was considered, and not tried. It stays false after the migration of a debtor with earlier messages, and for a debtor that never registers, so their transfers could never again be named by `OrgnlTxId` alone. A fix has to tell the creditor whether the debtor's migration is complete.

**Test.** `known_issue_a_transaction_id_that_two_payments_of_0_2_share_selects_one_before_the_migration`.
