# A CSV row with a rewritten id paid again after its creditor bank had moved

**Found by** a model tester of [the same mistake for messages](bug-copy-after-a-move.md). No recent change caused it.

**Steps.** With `--intact-ids`, a row `0042` pays an indirect participant, which then moves to another member. The row is saved as `42` and submitted again. It paid again, and so did `inv-1` after `INV-1`. Without the move both get `conflict`.

**Cause.** A row's key covers the creditor, which is the settling member.

**Fix.** A row first looks up the keys that it would have under each other member of its creditor bank. If one is in use, the row is sent with that key, and so is an ordinary copy.

**Cost.** One look-up for each other member, or two for an id such as `1.250`, only for a bank that has moved or a branch with an entry. The look-ups of 1,000 rows are concurrent. In a debug build, 50,000 rows took 2.2 to 2.5 s to a bank that had moved, and 1.3 to 2.1 s to another.

**What stays open.** As for a message, the copy pays if its original is still in flight, or if the move has left no tombstone. The row's bank is not compared, so `42` to a bank that has moved also conflicts with an equal `0042` to its former member (`known_issue_a_row_to_a_branch_conflicts_with_an_equal_row_to_its_head_office`). A row to a branch without an entry leaves no trace of the branch, so it could not be compared.

**Test.** `a_row_with_a_rewritten_id_is_a_conflict_after_its_creditor_bank_has_moved`.
