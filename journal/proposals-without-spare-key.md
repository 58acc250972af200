# Two pending proposals left no spare operator key

**Found by** a model tester.

**How it showed.** With four keys, one proposal raised the threshold to 3 and another revoked a key. The approver of the first saw "3 of 4", and the ledger applied 3 of 3.

**Cause.** Only the proposer checked for a spare key, and the approver's display comes from the file's old configuration.

**Fix.** Before it submits, `approve` computes the result under the ledger's configuration. It refuses one without a spare key, unless the display showed that very result or the counts do not change.
A proposal made with `--allow-no-spare-key` therefore needs no new option.

Two approvals that were submitted within the same second could still both pass. So `operator change` now submits the new operation `change_operators_with_spare_key`, which the ledger rejects if it changes the counts and leaves them equal.
`--allow-no-spare-key` submits the old one, which executes as before. So does a repeat of an `--id` under which the old one has an outcome, which would otherwise be a conflict.

**Tests.** `pending_proposals_cannot_together_leave_no_spare_operator_key`, and `ledger_rejects_the_second_of_two_simultaneous_changes_that_leave_no_spare_key`, which fails with the program that lacked the ledger's rule. The tester's reproduction script is `proposals_leave_no_spare_key`.
