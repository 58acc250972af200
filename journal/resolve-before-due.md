# `resolve` could not stop a payment that was not yet valid

**Found** as a documented limit, and reproduced by a model tester's script `k3_resolve_closes_nothing`. A future payment and a return before its original were PDNG, and settled later.

**Cause.** A resolution only set the deadline of valid transactions to 0. A return has no id until its original exists. CNOR and AM03 had the same gap: the message paid once the member or currency was added.

**Fix.** A future payment is sent with the deadline 0. For CNOR and AM03, the resolution of a credit transfer records its other references and closes the id under which it would settle, unless it is an advice or one of those references is in use. A return gets *closures*: entries whose ids follow from its `RtrId` or `MsgId` and the original's references. The resolver writes them and then searches for the original, and a submitter finds the original and then reads them, so one always sees the other. It answers AB03 only if the return states the registered element and [no entry has any stated reference](resolved-return-with-reused-reference.md), because otherwise a correct copy may have settled.

**Test.** `a_resolved_transaction_never_pays_once_it_has_become_valid` and `a_return_that_is_resolved_before_its_original_never_pays` failed before the fix. An existing test expected PDNG for the future payment, and now expects AB03.

**Cost.** Each return makes one more round of look-ups before it is sent. A guard would avoid that, but a return that loses its number would then conflict with its own guard.

The first fix closed too much, which a model tester showed with three scripts. It answered AB03 for a misaddressed or incomplete return whose corrected copy had settled (`resolve_reports_settled_return_expired`), closed the `EndToEndId` of an unregistered member for all later payments (`resolved_end_to_end_id_expires_other_payments`), and ignored the `TxId` after CNOR (`resolve_unknown_creditor_ignores_txid`). Those cases keep their own rejection, and `resolving_an_invalid_transaction_never_contradicts_a_corrected_copy` covers them.

AG01 closes nothing: it usually means the wrong member's configuration, and AB03 would then claim to have stopped another bank's payment.
