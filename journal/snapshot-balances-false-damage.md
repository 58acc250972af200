# A read during a backfill marked an intact store as damaged

**Found by** a model tester, with the reproduction script `read_marks_backfill_damaged`: `balance --height` for the height of a snapshot that is a multiple of 64, on an idle ledger.

**Cause.** Until it is backfilled, that height has a summary that locates no record and no balances. The read started from zero balances, replayed nothing, found the state
in an earlier record with the same root, and took the different root for damage.

**Fix.** The read returns `NotBackfilled` for such a summary. A mistaken report now also costs only a pass, and [deletes nothing](rebuild-deleted-history.md).

**Test.** `balances_of_a_snapshot_that_awaits_its_backfill_are_unavailable_and_no_damage` reads before each backfilled height, and fails without the check. The script and its control pass.

**Cost.** None.
