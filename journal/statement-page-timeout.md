# A statement's page timed out on every attempt

**Found** by a model tester, with the script `statement_page_always_times_out`. At 10 Mbit/s, after a file of 20,000 rows of 2 KB, `GET /v1/statement` answered 503 at the same cursor with any `limit`.

**Cause.** One read timeout covered the whole page, and a page cannot end inside a block.

**Fix.** That timeout covers only the search for the range. Each later read has its own, as in `pelham statement`.

**Test.** `a_statement_page_waits_for_payloads_that_take_longer_than_the_read_timeout` failed before.

**Cost.** A page can take longer than `--timeout`, and holds its permit for a bulk read meanwhile.
