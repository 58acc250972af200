# Two pending proposals left no spare operator key

**Found by** a model tester.

**How it showed.** With four keys, one proposal raised the threshold to 3 and another revoked a key. The approver of the first saw "3 of 4", and the ledger applied 3 of 3.

**Cause.** Only the proposer checked for a spare key, and the approver's display comes from the file's old configuration.

**Fix.** Before it submits, `approve` computes the result under the ledger's configuration. It refuses one without a spare key, unless the display showed that very result or the counts do not change.
A proposal made with `--allow-no-spare-key` therefore needs no new option. Two approvals that are submitted within the same second can still both pass:
only a ledger rule could stop that, and it would need a new kind of operation.

**Test.** `pending_proposals_cannot_together_leave_no_spare_operator_key`. The tester's reproduction script is `proposals_leave_no_spare_key`.
