# A `TxId` that two payments of 0.2.0 share selected one

**Found** by a model tester, with the script `unmigrated_transaction_id_selects_other_payment`. Under 0.2.0, a transfer's id was also the `TxId` of a message with a `UETR`. Before the debtor's `migrate`, a pacs.028 with only that `TxId` gets the transfer's status, and a pacs.004 settles against it. Release 0.4.0 has the bug.

**Cause.** `is_selected_by` trusts an absent reuse marker, and only the migration writes those for 0.2.0.

**Fix.** Every member can look up the debtor's markers. An absent reuse marker counts only if the debtor's migration of references has its marker, or if neither release can have sent such a message: 0.2.0 committed an alias marker before each, and the messages of 0.1.0 have records once the upgrade marker exists. Otherwise the answer is CH21, or PDNG for a pacs.028. A pacs.028 about a return had the same mistake.

**Rejected.** `has_all_records` stays false after the migration, and for a debtor that never registers, so their transfers could never again be named by `OrgnlTxId` alone.

**Tests.** The two `a_transaction_id_that_two_payments_of_*_share_selects_neither_before_the_migration` tests failed before the fix.

**Cost.** Until such a debtor migrates, a unique `TxId` needs a further reference too. On a network of a release before 0.4.0, a selection by `TxId` alone takes two more look-ups for an unmigrated debtor. A process may also read the header of block 1 once, and answers PDNG while that is unavailable.
