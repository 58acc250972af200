# After a move, a copy names a rejected attempt although a later one has settled

**Found by** a model tester, who sent random sequences of payments to a bank that moved and to one that did not. [The search after a move](bug-copy-after-a-move.md) caused it. It is open.

**Steps.** A bank has different elements for pacs.008 and pacs.009. An instant pacs.008 expires or is rejected. Its creditor bank moves, and a second attempt settles. A copy as a pacs.009 gets AM05 with `ORIGINAL-RJCT-` and the first attempt's reason, so the bank may pay again with new references. Without the move it gets `ORIGINAL-ACSC`.

**Cause.** The second attempt takes the type key under the new member. `find_key_of_former_creditor` returns the key under the former member although its holder has failed, and the copy is sent with only that key.

**Test.** `known_issue_a_copy_names_a_rejected_attempt_if_a_later_one_has_paid_the_new_member`.
