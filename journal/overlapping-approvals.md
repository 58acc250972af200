# Two overlapping approvals both report a new funding

**Found by** a model tester, with the reproduction script `overlapping_approvals_unmarked`. It is open. Money moves once, and both reports have the same height and position.

**Cause.** A submission recognizes its own entry by a [marker](overlapping-submissions.md) in its bundle. Approvals sign all of a bundle's instructions, so the last approver cannot add one, and both submit the same instruction.

| considered | why not |
| --- | --- |
| a marker in the proposal | both copies have it |
| a marker in a bundle of the approver's own | an operator's bundle gets no entry without m approvals, and it need not be adjacent |
| a ledger rule for one unapproved marker | one operator key could then use up ids, and so cancel any pending proposal whose id it knows |
| ask a validator whose bundle executed | uncertified, and two runs with one key sign the same bytes |

**Test.** `known_issue_two_submissions_of_one_proposal_have_the_same_entries` is expected to fail.
