# Payloads on busy machines and full links

It continues [large-creditors.md](large-creditors.md).

## Problem

On [the eighth cluster](cluster-runs-0.7.0.md#eighth-cluster), receipts had a p99 of 0.4 to 0.6 s. Payloads had 10.7 s at 150,000/s with one machine for the largest creditor, and 7 s at 300,000/s with that bank split. The runs had no logs of the clients.

**No window, thread or budget limits one stream at those rates.** On one machine with `--link-delay-ms 15`, 16 validators delivered 100,000 payloads of 2 KB a second to one creditor, at most 47 ms behind the receipts' p99. The cluster asked for 60,000.
But there, by calculation, they fill over 85% of the creditor's tunnel, and the stream's reaction to a full link made it fuller.

## First step: three loops, found by reading

| loop | change |
| --- | --- |
| All gateways seal at about the same time, so a burst of pushes takes a full link over 40 ms. Announcements overtake its tail, and each such payload is downloaded twice. That counted as a miss, which kept the announcements on | a push before the certificate is no miss, and a large creditor tolerates one miss in 32 |
| A gateway dropped a push after 100 ms, also if its writer had only waited for a core. Reading the payload from slices costs far more CPU time | only the wait behind other messages counts |
| All partitions of a bank read their pages from its one validator, which scans each block once for each, within a budget of half a core | partitions of a quarter or less start at different validators |

The push cache also hashes 52 bytes of an instruction, because its look-ups by all fields were among a creditor's largest costs in a profile. These were measured only together, as 5ee64772 against a582fdf2, alternately on a quiet machine of 32 cores:

| 16 validators, 100,000/s to one creditor | before | after |
| --- | --- | --- |
| receipts' p99, ms | 432; 388; 419 | 343; 321; 344 |
| payloads' p99, ms | 479; 418; 459 | 375; 344; 385 |
| cores of all clients | 4.18; 3.91; 4.30 | 3.79; 3.79; 4.07 |

On [the ninth cluster](cluster-runs-0.7.0.md#ninth-cluster) the unsplit case had a payload p99 of 934 ms, and all but 281 of 1,800,000 payloads arrived without a read after the certificate. That is one run on other machines, and the earlier run was void, so the share of each change is unknown.

## Second step: the oldest payloads starved

The split cases still had 10.9 s there. The result file of each machine shows where:

| parts of the largest creditor at 300,000/s | the worst second's steal time | payload p99 | undelivered |
| --- | --- | --- | --- |
| nine | 3 to 32% | 2.0 to 2.7 s, with receipts at 1.4 to 2.1 s | 0 |
| one | 50% | 5.6 s | 0 |
| three | 52 to 57% | 11.5 to 13.0 s | 55 to 71% |

Those streams had claimed 26,000 to 35,000 payloads that they could not return, because a few older ones were missing. Pushes and announced reads of the newest payloads took the link, and neither has a window.
The reads of the oldest shrank their window at each stall. A partly arrived push then made the client pace them as on a very slow link.

A link that is too slow for a while reproduces it. 13 validators send 10,000/s, or 180 Mbit/s, to one creditor for 14 s, with the trace of large-creditors.md. In the benchmark's network namespace, `tc` `htb` with a queue of 6 MB limits that client to 130 Mbit/s for 4 s, and then to 240 or 300.
The deficit is about 1.5 s of load. Each change was added in turn, in single runs on a busy machine:

| payloads' p50 / p99, ms | then 240 Mbit/s | then 300 Mbit/s |
| --- | --- | --- |
| the first step | 5,177 / 9,568 | 1,557 / 5,407 |
| the window holds half of what pushes deliver, and is then not paced | 4,850 / 8,520 | 1,729 / 6,226 |
| announcements pause while reads wait for the window | 3,670 / 6,521 | 1,253 / 4,358 |
| a read skips what was pushed while it waited | 3,916 / 5,833 | 856 / 3,785 |

The window's floor shows no gain by itself here. In another pair of runs it gave 9,568 against 8,454 ms at 240, and 2,654 against 5,014 at 300. It stays because it ends the pacing, which a unit test shows.
Both steps together, as 5ee64772 against a3d5955b, alternately on the quiet machine:

| case | | before | after |
| --- | --- | --- | --- |
| then 240 Mbit/s | p50 | 5,276; 4,850; 6,029 | 1,581; 1,745; 2,212 |
| | p99 | 8,520; 7,799; 9,765 | 3,932; 4,620; 5,472 |
| then 300 Mbit/s | p50 | 1,655; 1,221; 1,671 | 502; 660; 680 |
| | p99 | 6,914; 4,948; 4,686 | 3,719; 4,162; 3,883 |
| 13 validators, 300,000/s of 100 bytes, `--split-rate 10000` | receipts' p99 | 466; 325; 341 | 416; 330; 328 |
| | payloads' p99 | 520; 340; 356 | 459; 342; 340 |

With 13 validators under `mixed` and `random` at 15,000/s, the payloads' p99 was 34 and 36 ms above the receipts' before the second step, and 40 and 18 ms after it.

## Wrong guesses

- **The bank's validator as the limit of split streams.** A profile put 13 partitions near its budget on machines half as fast. But spreading them gains nothing on one machine, as the last two rows show, and the late parts on the cluster were those with starved machines.
- **The credit of pushes.** No local run exhausted it.
- **A page for each round trip.** A page holds 2 MiB, or a quarter of a second at 60,000/s.

## Left

- The second step has not run on 120 machines.
- After the link recovers, the p99 is still over twice the deficit. A push that is in flight when its certificate arrives is read again, and pushes have no window. Pausing them while a stream is behind would need a request to every gateway.
- A partition does not move off a starved machine by itself. Its consumer must resume it on another connector.
- Only these runs cover the skipping of late pushes, and the gateway's rule for stale ones.
