# A settled link's retry got AM05 after a branch had left its head office

**Found by** a model tester of [the fix for changed links](bug-changed-link-gets-the-earlier-result.md), which caused it.

**Steps.** In a link, member 0 pays 2 with a pacs.008, and member 2 pays `BKABZZ00123`, a branch of member 1. It settles. The operators add the directory entry `BKABZZ00123,Branch,3,,,`. Member 0 resends the same message and `legs`.

It gets RJCT AM05 with `ORIGINAL-ACSC`, and `submit --link` exits with 1. Without the entry, or before that fix, it gets ACSC. No money moves twice.

**Cause.** The former creditors of a leg came only from the directory. A branch without an entry is paid through its head office, and a member directly until it is removed, and neither leaves an entry.

**Fix.** `with_creditor_names` also counts the account that the name stands for without the directory.

**Test.** `a_leg_stays_a_repeat_if_another_legs_creditor_branch_leaves_its_head_office`.
