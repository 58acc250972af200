# The copy of a resolved transaction gets AB03 beside a settled payment

**Found** by a model tester's randomized serial checker, with the seeds 1137 and 1144. The two message types have different registered elements. A transaction has the registered element of a resolved one, and the values and the `UETR` or `TxId` of a settled one. It gets AB03 without a warning, so a new attempt with new references may pay again.

**Cause.** The search finds both entries. `select_entry` prefers an entry that counts as the transaction's copy, here the resolved one, to a settled one that only shares a reference.

**Fix.** The answer keeps its reason, because a release may have given it to the same bytes. It adds `ORIGINAL-ACSC` with the settled payment's location, and its `AddtlInf` warns instead of asking for a new id. That also holds for AM04 and for a copy that is not sent. A payment that matches only by `MsgId`, `EndToEndId` and values does not count, because a reference has selected the rejected one.

**Tests.** The two `a_copy_of_a_resolved_transaction_reports_the_settled_payment_with_its_*` tests failed before the fix.

**Cost.** At most one payload read for such an answer. A bank that reads only the first reason code sees no change.

**Open.** A model tester's `fuzz_lost_keys` showed that a transaction with a settled payment's `UETR` and other values changes from AM05 `ORIGINAL-ACSC` to a bare AB03, once a copy without the `UETR` is resolved. It needs no key loss, and 0.5.0 does the same. No payment with its values has settled. Dropping the comparison of values would also report distinct payments that reuse a `TxId`, and no fix was attempted. `known_issue_a_duplicate_uetr_with_other_values_gets_ab03_after_its_transaction_id_is_resolved` shows it. [A reused `TxId`](copy-after-reused-transaction-id.md) can hide a settled payment too.
