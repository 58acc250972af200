# A retry of a link rejected a leg that settled

## Found

A model tester found the first case, in 5 of 15 attempts. The second was found by reading the code during the fix.

1. One transaction has a deadline. A retry just after it got PDNG for that one and RJCT ED05 for the other, while the original settled both.
2. A creditor's bank moves in the directory after its link has settled. A retry then got RJCT AM05 for the link's other transactions, or `conflict` for all legs of a document. Once the bank had left, the document was refused.

## Cause

Each transaction was answered by itself.

1. The valid one was rejected as soon as the other failed its local check, although that failure was not final.
2. The link's digest covers the creditors, so the retry had another digest. Only the moved transaction was compared by its content.

## Fix

`message/link.rs` answers all transactions together.

1. A valid leg is rejected only once an invalid one has a final status, and only if it has no entry at that status's height. Otherwise it is pending. This holds for every check, not only for deadlines.
2. After such a conflict or refusal, `OwnLegs` reads the entries of all legs, and computes the digest again with their creditors in place of the indirect ones. If that is the entries' link, and each own leg has the same content, the retry gets that link's results.

The first fix for case 2 accepted any earlier link of as many legs. That covered only messages of one debtor, and would be a guess with several.
Reading the valid legs at any recent height is not enough: a lagging read misses a leg that settled in the same block as the invalid one.

## Tests

`valid_leg_is_pending_while_the_rejection_of_another_is_not_final`, `link_keeps_its_statuses_when_a_creditor_bank_moves_or_leaves_the_directory` and `document_keeps_its_results_only_if_the_changed_creditor_is_indirect` in `crates/payments/tests/payments/links.rs`.
`a_retry_keeps_its_outcome_after_its_banks_have_left_the_directory` in `crates/cli/tests/connector/scheme/directory.rs` covers the connector and the command.
