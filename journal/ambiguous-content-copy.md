# A copy got the rejection of another transaction with its content

**Found** by a model tester. Two pacs.009 had one `MsgId`, `EndToEndId` and values; the first was rejected and the second settled. A pacs.008 copy of the second got `ORIGINAL-RJCT-AB03`, which invites a new payment.

**Cause.** The content id leads only to the first transaction, and later ones left no trace under it.

**Fix.** A transaction that finds its entry only by the content id gets AM05 without an outcome, and an `AddtlInf` with the cause, if:

- the ledger rejected that entry. This only reads, so it covers the payments of every release, but [not a copy that has an answer](answered-copy-after-upgrade.md);
- a marker shows a further transaction with that content and no common element. One marker serves any number of them, so no [chain](second-content-id.md) is needed;
- the original's message had more transactions with that content than the copy's.

Its ids get records that lead to no outcome. A marker that is later than the copy's own record is ignored, so a repeat keeps its answer. The rules for paying are unchanged.

**Tests.** `a_copy_that_shares_only_its_content_with_several_transactions_gets_no_outcome` and `a_split_copy_of_one_of_two_equal_transactions_gets_no_outcome` failed before the fix. `a_copy_keeps_its_original_after_a_later_transaction_with_its_content` covers the repeat.

**Cost.** A transaction whose content another has takes one presence read, and the first such one a commit. A copy takes up to six more look-ups in the usual case, and no longer learns the rejection of a sole original.

**Limit.** Releases before 0.5.0 wrote no markers. If they settled the first transaction and rejected a later one, a copy of either gets AM05 with the first one's `ORIGINAL-ACSC` and location.
`known_issue_copies_of_rejected_payments_of_the_program_0_4_get_another_outcome` shows it.
