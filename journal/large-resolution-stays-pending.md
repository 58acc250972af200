# The resolution of 10,000 early returns stayed PDNG on every attempt

**Found** by a model tester, with the script `large_resolution_stays_pending`. On a busy machine, three attempts each gave 10,000 PDNG after 60 s. Release 0.3.0 has the bug.

**Cause.** All transactions ran concurrently and their reads were admitted in FIFO order, so none finished before nearly all reads. A repeat made every read again.

**Fix.** At most 512 returns of a message are resolved concurrently. One that gets AB03 before its original commits a marker under the hash of its payload, and a repeat then reads only the member's own ids, which the client combines. The limit alone would finish the same first transactions on each attempt.

**Test.** `a_repeated_resolution_of_early_returns_needs_no_search` shows the repeat's cost, which before the fix was more than half of the first attempt's. Only the script covers the concurrency limit. With a development build, at a load of over 100 on 32 cores, its three attempts gave 4,700, 7,369 and 10,000 final statuses, and 347, 0 and 0 before the fix.

**Cost.** One more entry for each such return, and at least one commit latency for each 512 resolved returns. A resolution that ends in another rejection has no marker, because that answer is not final, so its repeat searches again.

**Open.** `known_issue_a_repeated_resolution_of_returns_that_end_in_ch21_makes_no_progress` shows that cost without a busy machine. No fix was attempted. A stored AG09 or CH21 would be stale once the original arrives.
