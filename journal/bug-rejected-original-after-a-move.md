# After a move, a copy names a rejected attempt although a later one has settled

**Found by** a model tester, who sent random sequences of payments to a bank that moved and to one that did not. [The search after a move](bug-copy-after-a-move.md) caused it.

**Steps.** A bank has different elements for pacs.008 and pacs.009. An instant pacs.008 expires or is rejected. Its creditor bank moves, and a second attempt settles. A copy as a pacs.009 gets AM05 with `ORIGINAL-RJCT-` and the first attempt's reason, so the bank may pay again with new references. Without the move it gets `ORIGINAL-ACSC`.

**Cause.** The second attempt takes the type key under the new member. `find_key_of_former_creditor` returns the key under the former member although its holder has failed, and the copy is sent with only that key.

**Fix.** If all attempts under a key have failed, the search continues under the other members and then the current one. It returns the first key with an attempt that has not failed, or else the first key. The same transactions are refused as before, and only they take further look-ups.

**Test.** `a_copy_names_the_later_attempt_that_has_paid_the_new_member`.
