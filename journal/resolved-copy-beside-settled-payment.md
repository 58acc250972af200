# The copy of a resolved transaction gets AB03 beside a settled payment

**Found** by a model tester's randomized serial checker, with the seeds 1137 and 1144. The two message types have different registered elements. A transaction has the registered element of a resolved one, and the values and the `UETR` or `TxId` of a settled one. It gets AB03 without a warning, so a new attempt with new references may pay again.

**Cause.** The search finds both entries. `select_entry` prefers an entry that counts as the transaction's copy, here the resolved one, to a settled one that only shares a reference.

**Open.** No fix was attempted. The same bytes may have had AB03 before the other payment settled, or from a release, so a fix must decide which answers may change.

**Tests.** `known_issue_a_copy_of_a_resolved_transaction_gets_ab03_despite_a_settled_uetr` and `known_issue_a_copy_of_a_resolved_transaction_gets_ab03_despite_a_settled_transaction_id`.
