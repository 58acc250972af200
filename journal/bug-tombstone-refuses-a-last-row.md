# A tombstone refused a complete last row

**Found by** a model tester of [the tombstones](directory-tombstones.md), which caused it. No release has it.

**How it showed.** A CSV file ended with a member's BIC as `creditor`, without a line end. That BIC had a removed directory entry, as has each participant that became a member. `submit` refused the file as possibly truncated.

**Cause.** The check took each entry that starts with the value for another bank, including the tombstones.

**Fix.** A tombstone does not count if its identifier now names the row's member. Any other still counts, because a row that was written for the removed bank must not pay the member whose name is its prefix.

**Test.** `a_tombstone_makes_a_last_row_ambiguous_only_if_it_names_another_bank`.
