# A settled link's retry got AM05 after a branch had left its head office

**Found by** a model tester of [the fix for changed links](bug-changed-link-gets-the-earlier-result.md), which caused it.

**Steps.** In a link, member 0 pays 2 with a pacs.008, and member 2 pays `BKABZZ00123`, a branch of member 1. It settles. The operators add the directory entry `BKABZZ00123,Branch,3,,,`. Member 0 resends the same message and `legs`.

It gets RJCT AM05 with `ORIGINAL-ACSC`, and `submit --link` exits with 1. Without the entry, or before that fix, it gets ACSC. No money moves twice.

**Cause.** The former creditors of a leg came only from the directory. A branch without an entry is paid through its head office, and a member directly until it is removed, and neither leaves an entry.

**Fix.** `with_creditor_names` also counts the account that the name stands for without the directory.

**That reopened one case of changed links**, as a model tester found. A document whose creditor was corrected from the head office to a branch at another member got the earlier link's `settled`, although the branch's member got nothing.
So did one that was corrected from a member to its former participant. A retry and a correction leave the same configuration and the same digest, which covers members and not banks.

**Second fix.** With its legs, each debtor sends a marker whose id follows from the link's digest, and whose fingerprint covers the names of the other debtors' creditors. A document with another digest is a repeat only if it has those names.
The first version asked for the marker only if another debtor's creditor differed. It passed its test and failed on real processes, because a connector parses a retry a second time with the head office as the creditor.

| other option | why not |
| --- | --- |
| the height of each directory entry | needs a new format and rule version 5, and misses a correction that follows the move |
| the names in the leg's own fingerprint | a retry that spells a bank differently would be a conflict even without a move |
| a public hash of the names | members could confirm a guessed participant |

**Cost.** One more entry for each debtor of a link with several debtors. It is sent with the legs, so it adds no commit. A link of 0.7.0 has no marker, and neither has one whose process ended before sending it. These, and a link whose fingerprint key is lost, are compared as before.

**Tests.** `another_legs_moved_creditor_is_a_repeat_only_if_the_link_has_named_that_bank` and `a_link_without_a_marker_stays_a_repeat_if_another_legs_creditor_moves`.
