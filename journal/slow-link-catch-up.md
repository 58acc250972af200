# A catch-up on a slow link downloaded many times its data

**Found by** a model tester (`slow_link_catch_up_collapses`). A validator that lacked 26 MB downloaded 125 MB in 100 s at 10 Mbit/s, and reached height 59 of 280. Release 0.3.0 has it too.

**Cause.** The fetcher keeps 64 requests in flight and repeats each after a fixed timeout, while the earlier download continues. The transport discards most partial responses after 2.4 s.
Backfill and chunk repair did the same, a repair abandoned its chunks after 7.3 s, and the server closed a connection whose write took 2.4 s.

**The first attempt.** `CatchUpWindow` lowered the request limit to one and extended the timeout, once a missing batch arrived late and over f + k peers were late. Each timely response raised the limit by one.
The script then ended after 33 and 36 MB, in 27 and 30 s. It did not help backfill, chunk repair, or a catch-up at 2 Mbit/s.

**Why it was reverted.** Another model tester (`high_latency_catch_up_is_serial`) gave a validator ample bandwidth and a TCP round trip of 0.8 s, above the timeout of 0.68 s. Every response was late, so the limit stayed at one:
1.4 blocks/s, and height 170 of 556 after 90 s, where the earlier code was ready after 25 s. With exactly q validators running, settlement halted.

The tester suggested comparing each latency with the minimum observed. That was not tried: the first samples are taken under the load of 64 requests, peers differ in distance and responses in size, and there was no time to review a second heuristic.

**Fix.** `SaturationDetector` measures the bytes of incomplete responses, and extends the timeouts of the peers that deliver over a saturated link: see docs/internals/network.md. It changes no window, so it cannot make a download serial.
The transport reports extensions to the fetcher (`Input::TimeoutExtension`), to both downloads and to the chunk collector. A standing connection keeps a large response that progresses for up to 30 s. Callers that ask no other peer meanwhile still give up on a trickle after the request timeout.
The server's write timeout limits a pause, and a request without a response permit gets `Unavailable` instead of a close.

| 6 validators | before | after |
| --- | --- | --- |
| catch-up, 10 Mbit/s | unfinished after 125 MB | 27 MB, 22 s |
| catch-up, 2 Mbit/s | unfinished after 28 MB | 11 MB, 44 s |
| backfill, 10 Mbit/s | unfinished after 149 MB | 39 MB, 34 s |
| chunk repair, 10 Mbit/s | unfinished after 149 MB | 67 MB, 54 s |
| catch-up, round trip of 0.8 s | 25 s | 27 s |
| the same with exactly q running | settles after 25 s | 25 s |

Each is one run, of a development build after the fix.

**Wrong guesses.** At first any extension postponed a repeat by 250 ms, even the milliseconds of a trickle (`the_short_extension_of_a_trickle_is_not_rounded_up`).
A repair's factor of 2.3 looked like remaining repeats. Release 0.4.0 has 2.2 at 2 Gbit/s, probably because the validator's own denial makes the collector ask twice as many holders. That is unchanged.

**Tests.** These failed with the extensions disabled and the earlier server:

- `catch_up_over_a_slow_link_downloads_under_twice_its_data` and `catch_up_detects_congestion_before_any_response_completes`, whose model of the transport now includes the detector
- `backfill_accepts_late_responses_and_repeats_no_request_with_an_extended_timeout`
- `chunk_repair_finishes_on_a_saturated_link` and `chunk_repair_finishes_with_too_few_holders_to_detect_saturation`
- `saturated_link_extends_the_timeouts_of_pooled_requests`, `a_response_that_progresses_outlasts_the_request_timeout` and `a_write_outlasts_the_request_timeout`

The detector's unit tests and `trickling_peers_extend_no_timeout_of_pooled_requests` cover faulty peers. The simulator reports no extensions.

**Cost.** A lock for each read of a peer's response, and a timer for each fetch. On a saturated link, false data cannot be told from a slow response before it is complete, so its sender delays the requests that it has.
A dead connection holds a server's response permit for 10 s instead of 2.4 s. The measurement needs f + k + 1 concurrent responses, so a backfill's copies grow with the network's size.
Until [the byte window](bug-backfill-copies-on-a-slow-link.md), a backfill of 1.1 MB in a model of the transport received 2.4 times its data with 6 validators, 4.3 times with 19 and 5.6 times with 31. No test shows a chunk repair's copies, because their number depends on the timing of real connections.

**Unresolved.** With two of five peers sharing 200 kbit/s and an unlimited link to the others, a catch-up of 26 MB took 3.0 to 11.8 s (median 4.7 s), and with 0.4.0 2.3 to 4.0 s (median 3.3 s), in eight runs each.
The machine was overloaded, and 0.4.0 took up to 18.9 s in another series, but every series favored it. The cause was not found. A starved CPU may make an honest peer the third slow one.
