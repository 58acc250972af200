# A damaged copy of the catalog stayed until the next move

**Found by** a model tester reading the code. On a quiet ledger, damage to the other copy could then have left no catalog.

**Fix.** The archiver's first step writes both copies if they differ.

**Test.** `damaged_copy_of_the_catalog_is_replaced_without_a_move` fails without the fix.

**Cost.** None.
