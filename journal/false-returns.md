# A statement showed a return of more than its original

**Found** as a documented limit, and reproduced by a model tester's script `k9_returns_exceed_original`. A plain transfer of 500.00 under a return's id appeared as the verified return of 100.00.

**Cause.** `original_id` followed from the reference alone.

**Fix.** Statements, `watch` and the connector's streams look up the original and the returns with lower numbers. They keep the reference only if all of those precede the entry and leave its amount. Later entries cannot change the answer, so a statement stays reproducible. The transfer itself still settles, like any other: a [ledger rule](returns-and-notices.md) would make execution read old entries.

**Test.** `only_a_return_within_its_original_is_shown_as_one` failed before the fix.

**Cost.** [Up to N look-ups](return-checks-stall-reads.md) for return N. A stream with references waits at a return while its original is in an unavailable archive.
