# Two overlapping approvals both reported a new funding

**Found by** a model tester, with the reproduction script `overlapping_approvals_unmarked`. Money moved once, but both reports lacked `already_settled`.

**Cause.** A submission recognizes its own entry by a [marker](overlapping-submissions.md) in its bundle. Approvals signed all of a bundle's instructions, so the last approver could not add one.

| option | verdict |
| --- | --- |
| a marker in the proposal | both copies have it |
| a marker in a bundle of the approver's own | an operator's bundle gets no entry without m approvals, and it need not be adjacent |
| ask a validator whose bundle executed | uncertified, and two runs with one key sign the same bytes |
| any one marker needs no approval | one operator key could cancel any pending proposal whose id it knows |
| only a marker from a reserved range of ids needs none | chosen |

**Fix.** From block version 3, which is unreleased, approvals need not cover the first of two instructions if it moves no money, has no payload, and its id starts with 8 fixed bytes. No derived or generated id has those.
`approve` adds such a marker, and classifies the entry as payments do. Proposal files and their signatures are unchanged, and earlier blocks replay under the old rule. At first I had rejected every ledger rule, for the reason in the fourth row.

**Tests.** `of_overlapping_approvals_exactly_one_reports_a_new_funding` has the steps of the script, which was lost, and counted 3 new fundings before. `only_a_funding_marker_needs_no_approval` checks the rule's limits.

**Cost.** One entry and one look-up for each approved funding. If that look-up gets no answer, the outcome is `unknown`. With a Byzantine gateway, one operator key can repeat an approved funding to add markers, which move no money.
