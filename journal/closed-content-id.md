# A distinct payment got AB03 after another transaction's id was resolved

**Found** by a model tester. The two message types had different registered elements, and the transactions one `MsgId`, `EndToEndId` and values.

**Cause.** A transaction that met a closed id closed all its unused ids, including its first or second content id. A closed id has no payload, so no `TxId` or `UETR` could tell a later payment from it.

**Fix.** A content id gets a record that leads to the closed id, as it did already if the first attempt's guard wrote it. A copy with a common element meets that element's closed id, and any other copy the record.

**Test.** `a_transaction_with_a_resolved_id_stops_no_payment_with_another_transaction_id` and `a_transaction_with_a_resolved_guard_id_stops_no_payment_with_other_references` failed before the fix. **Cost.** None.

**Open.** If another payment has the transaction's `TxId`, the content id is still closed. That transaction records no copy ids, so if it took the third guard id and `EndToEndId` is registered
for the other type, nothing else would stop a copy without the `UETR`. That is from reading the code. Recording the copy ids too was not tried.
See `known_issue_a_resolved_transaction_with_a_reused_transaction_id_stops_all_with_its_content`.

A copy with only a `UETR` has nothing that selects one of several originals with only a `TxId`. It never pays, but gets the answer for the first, even if that is AB03 and a later one has settled.
A better answer needs an entry for each payment with that content, which `second-content-id.md` rejects for its cost. See `known_issue_a_copy_that_shares_only_its_content_gets_the_outcome_of_the_first_with_it`.
