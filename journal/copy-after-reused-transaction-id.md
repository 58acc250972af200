# A copy's ACSC became CH21 after its `TxId` was reused

**Found** by a model tester, with `fuzz_upgraded_returns 3 --current`. The copy had no `UETR`, which was the registered element, and another `MsgId` than its original. Release 0.5.0 has the bug.

**Cause.** Once several payments have a `TxId`, `list_originals` keeps only those with the copy's `MsgId`. The first answer was not stored.

**Fix.** Before it answers, a valid copy of that kind commits a record that leads to the payment, and `list_originals` reads it after a reuse. Selecting by the values instead would guess, because a later payment may have them too.

**Test.** `a_copy_without_the_registered_element_keeps_its_status_after_its_transaction_id_is_reused` failed before the fix.

**Cost.** One record with a new id for such a copy, and one look-up if its `TxId` is reused.

**Open.** An answer of an earlier release, or to a copy that was already invalid, has no record and can still become the refusal. `known_issue_copies_of_payments_of_the_program_0_5_get_ch21_after_a_reused_transaction_id` shows the first case.

## A related lead that is no bug

In `fuzz_content_answers 2 5`, AM05 `ORIGINAL-RJCT-AB03` became ACSC. Between the two answers, the bank sent the transaction again with its unused `UETR`, without the duplicated `TxId` and with a new `MsgId`, and that settled. The first message is a copy of that payment, and money moved once. Keeping the rejection would invite a second payment. `a_refused_duplicate_gets_the_status_of_a_later_copy_that_settled_with_its_uetr` shows it, and `docs/iso20022.md` now says so.
