# A catch-up on a slow link downloads many times its data

**Open.** One fix was tried and reverted.

**Found by** a model tester (`slow_link_catch_up_collapses`). A validator that lacked 26 MB downloaded 125 MB in 100 s at 10 Mbit/s, and reached height 59 of 280. Release 0.3.0 has it too.

**Cause.** The fetcher keeps 64 requests in flight and repeats each after a fixed timeout, while the earlier download continues. The transport discards most partial responses after 2.4 s.

**The attempt.** `CatchUpWindow` lowered the request limit to one and extended the timeout, once a missing batch arrived late and over f + k peers were late. Each timely response raised the limit by one.
The script then ended after 33 and 36 MB, in 27 and 30 s. It did not help backfill, chunk repair, or a catch-up at 2 Mbit/s.

**Why it was reverted.** Another model tester (`high_latency_catch_up_is_serial`) gave a validator ample bandwidth and a TCP round trip of 0.8 s, above the timeout of 0.68 s. Every response was late, so the limit stayed at one:
1.4 blocks/s, and height 170 of 556 after 90 s, where the earlier code was ready after 25 s. With exactly q validators running, settlement halted.

The tester suggested comparing each latency with the minimum observed. That was not tried: the first samples are taken under the load of 64 requests, peers differ in distance and responses in size, and there was no time to review a second heuristic.

**Tests.**

- `catch_up_with_high_latency_keeps_its_requests_concurrent` failed with `CatchUpWindow`. Any later fix must pass it, and `silence_of_all_peers_changes_neither_the_request_limit_nor_the_timeout`.
- `known_issue_catch_up_over_a_slow_link_downloads_over_twice_its_data` models 10 Mbit/s with one connection for each peer, and `known_issue_catch_up_misses_congestion_if_no_response_completes` with one for each request.
  Both only approximate the transport, which has one pipelined connection for each peer and opens four spare connections a second.
- `known_issue_a_response_on_a_slow_link_times_out_despite_progress` shows the transport's timeout, which backfill and chunk repair share.

**Next.** The transport could report partial responses (`MessageReader::set_progress_gauge`), which distinguishes low bandwidth from high latency. Extending its timeout on progress alone would let a trickling peer hold a connection, and keep every duplicate download alive.
