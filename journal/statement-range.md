# A statement accepted wrong ranges

**Found** by a model tester, with the reproduction script `statement_misreads_short_dates`. `--to-time 09-01-27` gave closing balances of 0. A reversed range before the first block and a future start gave empty statements.

**Cause.** `%Y` accepts a short year, and the range was checked only after its times had become heights.

**Fix.** A date must be `YYYY-MM-DD`. The times are compared, and a start time must be reached like an end. An unreached range is a usage error only if the ledger then certifies another block; a halted one gives a timeout.

**Test.** `a_misspelled_reversed_or_future_range_is_refused` and `a_halted_ledger_does_not_refuse_the_end_of_a_range` failed before the fix.
