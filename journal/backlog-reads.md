# Reads of a backlog never finished

**Found by** three model testers, on healthy networks: a bank on a link of 10 to 50 Mbit/s, 13 banks that read at once, and small payloads in batches full of large ones.

**Symptom.** Streams delivered nothing for minutes while they downloaded at the link's rate, and statements timed out.

**Cause.** Congestion collapse, in three parts:

- A client requested parts of 1 MiB, and hedged each after at most 880 ms whatever its size. The copies shared the link, so none arrived in time.
- One part's timeout discarded all finished parts, and the retry was the same request. A connection was closed after 6 s without a *whole* message.
- A holder charged every named batch as a read of its log, also those in its cache and those beyond its limit on reads. Hedged requests then throttled every replica at every holder.

**Fix.** Large reads share a window that follows the rate at which new payloads arrive (`docs/internals/reads.md`). Hedges wait for twice the expected time, a late part is split, and finished parts outlive a failed read.
Connections time out on a pause. A stream requests fewer copies of a page that is arriving. Holders charge the batches that they really look up.

Hedging only on silence was rejected, because a replica that trickles is never silent. Only the first valid response is a sample, so a replica that loses against a hedge does not lower the rate.

**What failed.**

- The first rate estimate was that of BBR: the bytes delivered during a request, divided by its latency. It passed on a fair link, and collapsed behind a policer, where responses arrive in bursts: a hedge that was answered in 7 ms made the window 7 MB.
  The rate now rises only to what arrived in a whole horizon.
- That version also counted copies as deliveries, so a link full of them looked healthy, and it hedged a part in the same instant in which it split it.
- I then took the policer's remaining overhead for copies. The client had requested 18 MB of the 52 MB. The script's rule matches every service port, so it limits the slices between validators too.

**Results** of the testers' reproduction scripts, with unoptimized builds on a busy machine:

| script | before | now |
| --- | --- | --- |
| `slow_link_stream_never_advances`: 20 MB at 10 Mbit/s, which takes 16 s | 0 to 2,097 of 10,000 in 80 s | 23 s, 28 MB |
| the same with 13 validators and 4 MB at 1 Mbit/s, which takes 32 s | not run | 60 s, 7 MB |
| `stream_stalls_on_slow_link`: 12 MB at 10 Mbit/s | none in 90 s | 13 s, 15 MB |
| the other script of that name: 40 MB through a policer of 20 Mbit/s that the validators share | none in 120 s | all, in under 95 s |
| `concurrent_catch_up_never_ends`, 13 readers | none in 120 s | 1.3 s, and 2.4 s after a restart of all validators |
| `concurrent_statements_time_out` | 12 of 13 failed | none |
| `old_payloads_in_large_batches` | 503 for ever | all 500 payments |

**Tests.** `backlog_crosses_a_slow_link_with_few_copies`, `read_that_is_cancelled_again_and_again_completes` and `old_slices_in_the_cache_cost_no_reads_of_the_log` failed on the old code.
`replicas_that_trickle_do_not_hold_up_a_backlog` passed there too, and guards the new pacing.

**Cost.** A read of over 32 KiB that meets a silent replica is hedged after twice its expected time, up to 1 s for a full window, in place of 220 to 880 ms. A new client needs about four round trips to reach 16 MiB in flight.
None of this was measured at 120 validators.

`thirteen_concurrent_readers_of_a_backlog_all_finish` came later. It was not seen to fail, because 0.3.0 cannot open the test's genesis. Slower links still stalled: see `large-payloads-on-slow-link.md`.
