# Transfers with the ids of returns stalled a stream and a statement

**Found** by a model tester, with the reproduction script `return_checks_stall_reads`. After 100 returns of each of 100 payments, the next payment arrived 82 s late, and the statement of one block got 503.

**Cause.** The [check of a return](false-returns.md) looked up its original and every lower number for each entry: 505,000 look-ups.

**Fix.** A page reads each payment and each of its returns at most once, uses its own entries without a look-up, and stops at an absent number. The script's payment now arrives after 1.4 s, on a loaded machine.

**Tests.** `one_lookup_for_each_entry_decides_all_returns_of_a_payment` and `lookups_stop_after_an_absent_number` count the look-ups. They call the new function, so only the script failed before the fix.

Nothing is kept between pages. A page with the 100th return of each of N payments still takes 100 N look-ups.

The check still waits while the original is only in unavailable archives: `known_issue_outage_stops_the_references_at_the_return_of_an_archived_payment`. Omitting the reference would show a valid return as an ordinary transfer, and make a statement depend on the time of its read.
