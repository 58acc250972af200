# A copy's ACSC became CH21 after its `TxId` was reused (open)

**Found** by a model tester, with `fuzz_upgraded_returns 3 --current`. The copy had no `UETR`, which was the registered element, and another `MsgId` than its original. Release 0.5.0 has the bug.

**Cause.** Once several payments have a `TxId`, `list_originals` keeps only those with the copy's `MsgId`. The first answer was not stored.

**A reverted attempt** committed a record that led to the reported payment, and `list_originals` read it after a reuse. A model tester showed with `rejected_copy_omits_settled_payment` that this also kept a rejection: the copy got a bare AB03 after a second attempt with its `TxId` and values had settled. That invites a second payment, whereas the CH21 warns that a copy may have settled. `a_rejected_copy_with_another_message_id_warns_after_a_second_attempt_has_settled` covers that sequence.

**Rejected.** Selecting by the values would guess, because a later payment may have them too.

**Also open.** With the first attempt's `MsgId`, the copy selects that attempt and gets its AB03 without a warning, as in 0.5.0. That is the first attempt's true outcome, but the answer omits the second. No fix was attempted.

**Tests.** `known_issue_a_copy_without_the_registered_element_gets_ch21_after_a_reused_transaction_id` and `known_issue_a_rejected_copy_with_the_first_message_id_omits_a_settled_second_attempt`.

## A related lead that is no bug

In `fuzz_content_answers 2 5`, AM05 `ORIGINAL-RJCT-AB03` became ACSC. Between the two answers, the bank sent the transaction again with its unused `UETR`, without the duplicated `TxId` and with a new `MsgId`, and that settled. The first message is a copy of that payment, and money moved once. Keeping the rejection would invite a second payment. `a_refused_duplicate_gets_the_status_of_a_later_copy_that_settled_with_its_uetr` shows it, and `docs/integration/iso20022.md` now says so.
