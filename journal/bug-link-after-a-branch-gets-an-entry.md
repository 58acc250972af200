# A settled link's retry got AM05 after a branch had left its head office

**Found by** a model tester of [the fix for changed links](bug-changed-link-gets-the-earlier-result.md), which caused it.

**Steps.** In a link, member 0 pays 2 with a pacs.008, and member 2 pays `BKABZZ00123`, a branch of member 1. It settles. The operators add the directory entry `BKABZZ00123,Branch,3,,,`. Member 0 resends the same message and `legs`.

It gets RJCT AM05 with `ORIGINAL-ACSC`, and `submit --link` exits with 1. Without the entry, or before that fix, it gets ACSC. No money moves twice.

**Cause.** The former creditors of a leg came only from the directory. A branch without an entry is paid through its head office, and a member directly until it is removed, and neither leaves an entry.

**Fix.** `with_creditor_names` also counts the account that the name stands for without the directory.

**Test.** `a_leg_stays_a_repeat_if_another_legs_creditor_branch_leaves_its_head_office`.

**What stays open.** A model tester of this fix found that it reopens one case of changed links. If the branch has had its entry all along, a document whose creditor is corrected from the head office to that branch gets the earlier link's `settled`, although the branch's member got nothing.
The two histories leave the same configuration and the same digest, so only the height of each entry could separate them. The fix stays, because an unchanged retry is the more frequent request.
`known_issue_a_creditor_corrected_to_its_branch_at_another_member_counts_as_a_repeat` shows it.
