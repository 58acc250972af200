# A catch-up on a slow link downloaded many times its data

**Found by** a model tester (`slow_link_catch_up_collapses`). A validator that lacked 26 MB downloaded 125 MB in 100 s at 10 Mbit/s, and reached height 59 of 280.

**Cause.** The fetcher kept 64 requests in flight and repeated each after a fixed timeout, while the earlier download continued. The transport discarded most partial responses after 2.4 s.

**Fix.** `CatchUpWindow` lowers the request limit and extends the timeout, once a missing batch arrives late and over f + k peers are late. Timeouts alone are no evidence: a validator that was cut off must resume at full speed.
The script now ends after 33 and 36 MB, in 27 and 30 s.

**Test.** `catch_up_over_a_slow_link_downloads_less_than_twice_its_data`, a model of a link of 10 Mbit/s with one connection for each peer.

**Cost.** While the link counts as congested, failover from a silent peer takes up to four times as long.

**Still open.**

- The first version of the test had a connection for each request, and failed with the fix, at 20 Mbit/s too. Its responses share the link exactly equally, so none completes in time. The real transport opens only four spare connections a second, so it takes a slower link or larger responses. It is now `known_issue_catch_up_misses_congestion_if_no_response_completes`.
- Backfill and chunk repair do not use the fetcher, and are unchanged. `known_issue_a_response_on_a_slow_link_times_out_despite_progress` shows the transport's timeout.

Both need the transport to report partial responses (`MessageReader::set_progress_gauge`), which was not tried. Extending its timeout on progress alone would let a trickling peer hold a connection, and keep every duplicate download alive.
