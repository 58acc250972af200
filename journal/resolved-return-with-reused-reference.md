# A resolved return paid if another payment had its original's `TxId`

**Found** by a model tester, with the reproduction script `resolve_leaves_return_open`. The resolution gave AG09 and closed nothing, and the same bytes paid once the original had settled.

**Cause.** A resolver wrote [closures](resolve-before-due.md) only if no stated reference had an entry, but a bank may use a `TxId` again beside a new `UETR`. Closure ids also omitted the debtor, so they stopped a return to another bank with the same `TxId` and `RtrId`.

**Fix.** It writes closures under each stated name that has no entry, unless the `UETR` has one. A `TxId` or `EndToEndId` counts only with its debtor. No release has written closures, so their ids changed without a version.

The answer stays AG09 while a stated reference has an entry. The creditor cannot read the debtor's record, so the new `UETR` may be a mistake in a return whose corrected copy has settled. AB03 would invite a second return.

**Tests.** `a_resolved_return_never_pays_if_another_payment_has_a_reference_of_its_original` and `a_resolved_return_does_not_stop_a_return_to_another_bank_with_the_same_references` failed before the fix.

The first fix wrote no closure if a registered `EndToEndId` was another payment's `TxId`, as a model tester's script `resolved_return_pays_with_fallback_id` showed. It now closes the fallback id: `a_resolved_return_never_pays_if_its_original_takes_a_fallback_id`.
