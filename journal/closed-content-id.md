# A distinct payment got AB03 after another transaction's id was resolved

**Found** by a model tester. The two message types had different registered elements, and the transactions one `MsgId`, `EndToEndId` and values.

**Cause.** A transaction that met a closed id closed all its unused ids, including its first or second content id. A closed id has no payload, so no `TxId` or `UETR` could tell a later payment from it.

**Reverted attempt.** Commit 8a87a236 gave a content id a record that led to the closed id. A model tester found two regressions:

- A second stopped transaction with only a `TxId` matched the record of a first with only a `UETR`, and recorded no content id. Its copy with another `UETR` differed from that record, and paid after AB03.
- A record is encrypted and a closed id is not, so AB03 became AM05 after the loss of a key.

A payment after AB03 is worse than a refusal, so content ids are closed again. A sound fix must record which elements each stopped transaction lacks, in a form that needs no key.

**Test.** `a_resolved_transaction_stops_its_copy_although_another_with_its_content_was_stopped_first` and `a_transaction_with_a_resolved_id_keeps_its_outcome_after_a_lost_key` cover the regressions.

**Open.** The distinct payment gets AB03, and needs new references including `MsgId`. See `known_issue_a_transaction_with_a_resolved_id_stops_a_payment_with_another_transaction_id`,
`known_issue_a_transaction_with_a_resolved_guard_id_stops_a_payment_with_other_references` and `known_issue_a_resolved_transaction_with_a_reused_transaction_id_stops_all_with_its_content`.

A copy with only a `UETR` has nothing that selects one of several originals with only a `TxId`, so it [gets no outcome](ambiguous-content-copy.md).
