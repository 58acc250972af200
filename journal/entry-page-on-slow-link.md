# Long polling never passed a backlog on a slow link

**Found** by a model tester, with the script `long_poll_never_advances`. After a file of 20,000 rows, `GET /v1/transfers` answered 503 at the same cursor on every attempt, at 1 to 4 Mbit/s.

**Cause.** All six validators were asked for the first page of 2 MiB, and no copy ended within the read timeout. The error made the caller drop the partial page.
Statements, `pelham block`, `GET /v1/blocks`, a file's scan of settled transfers and streams with `--validator` lost their progress in the same way.

**Fix.** A page's timeout restarts while a response is arriving, up to 30 timeouts, as for payloads. No further copy is requested while f + k + 1 are arriving. The block route's own timeout covers only the check of the height.

**Result.** In one run each, the 20,000 transfers took 19 s at 4 Mbit/s, 45 s at 2 and 81 s at 1, without a 503. `watch` downloads 7.5 MB for 3.1 MB, in place of 13.8 MB.

**Tests.** `stream_page_that_exceeds_the_read_timeout_arrives_with_few_copies`, its `block_page_` counterpart and `entries_that_take_longer_than_the_read_timeout_arrive` failed before.
`validators_that_trickle_do_not_hold_up_a_page` and `page_that_every_validator_trickles_times_out` pass before and after.

**Wrong guess.** Asking for a header before the first page would save nothing, by reading: each exploration allows one copy after its probe. With fewer than f + k + 1 copies, validators that trickle could hold up a stream.

**Cost.** If a validator trickles and no other answers, a page fails after 300 s in place of 10 s. A large committee allows more copies, so only the doubling interval limits a stream's.

**A caller's own timeout** discarded a partial page, and still does for statements and blocks. Commit d640eb6e kept the reader of a failed or cancelled poll for 60 s, and was undone.
A model tester showed that such a reader returned its stored errors after an outage, as up to 56 false 503s, and that retries with different `wait_ms` left 8 readers competing for the link, so that none finished.
A poll now keeps its one read instead of its reader, for 60 s. A retry joins that read, ignores an error or an empty page that preceded it, and cancels it if its own `wait_ms` differs. `the_retries_of_a_cancelled_long_poll_continue_its_page` was expected to fail before.

**Cost of a stall.** A model tester measured it with `page_reads_with_faults`. A partial message counts as arriving until its idle connection closes, after up to 12 s. With `--timeout 2`, an outage during a page gave 503 after 12 s in place of 2 s.
If only the open connections stalled, `pelham block` took 12 s in place of 6.5 s. That stays: a shorter limit on the time without progress could again drop pages on the slowest links.
