# A `TxId` that two payments of 0.2.0 share selects one (open)

**Found** by a model tester, with the script `unmigrated_transaction_id_selects_other_payment`. Under 0.2.0, a transfer's id was also the `TxId` of a message with a `UETR`. Before the debtor's `migrate`, a pacs.028 with only that `TxId` gets the transfer's status, and a pacs.004 settles against it. Release 0.4.0 has the bug.

**Cause.** `is_selected_by` trusts an absent reuse marker, and only the migration writes those for 0.2.0.

**Not fixed.** Requiring `has_all_records` was considered, and not tried. It stays false after the migration of a debtor with earlier messages, and for a debtor that never registers, so their transfers could never again be named by `OrgnlTxId` alone.

**A reverted attempt** trusted an absent reuse marker only after the debtor's migration marker, or if its alias and upgrade markers excluded such a message. Otherwise it gave CH21 or PDNG. A model tester found three regressions, each for an unmigrated debtor with one unrelated message of 0.2.0:

- Resolving a return by `OrgnlTxId` gave CH21 and wrote no closure, because `close_early_return` omits used ids. The same bytes paid after the migration (`resolved_return_pays_after_migration`).
- A return that 0.5.0 had settled got CH21 without a warning after a key loss (`settled_return_gets_ch21`).
- With `UETR` registered, the refusal asked for the `OrgnlUETR` of a transfer that has none (`migration_hint_is_hidden`).

The attempt was also incomplete: a migration skips an unreadable message and still writes its marker, so the bug outlasts a migration after the debtor's key loss (`migration_without_key_selects_other_payment`). The regressions need no shared `TxId`, so they were worse than the bug.

**Test.** `known_issue_a_transaction_id_that_two_payments_of_0_2_share_selects_one_before_the_migration`.
