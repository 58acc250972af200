# The window throttled two-phase payments and cold starts

It changes the allowances of [admission-window.md](admission-window.md) and [fair-window.md](fair-window.md).

## Two phases

**Problem.** On 120 machines under attack, 30,000 two-phase payments a second had a final p99 of 6.8 s. The time was in `admission`, on a machine that was 29% idle.

There were two causes. A client estimated the network's rate from its share of a block's entries, and a two-phase payment has three. So the peak load looked like 90,000/s, the allowance for attacks vanished,
and the window held only 1.05 s of a waiting caller's load. And gateways counted no answers, so the largest creditor got no grant for its 12,000 a second.

**Change.** The estimate from headers is deleted, because the gateways' grant is the same share, measured in payments. Gateways report to every debtor with uncertified transfers, and count a creditor's answers toward its part.
The total is the greater of all payments and all answers. Their sum would again have made the peak load look like an overload. The two halves were not measured apart.

Alternating runs on a very busy machine, with receipts after about 1 s. Cells are p50 / p99 until the final outcome, in ms.

    pelham-bench run --validators 10 --rate 30000 --two-phase --random-ids --watchers 10 --link-delay-ms 90 --round-trip-ms 30 --tick-ms 50

| payloads | before | after |
| --- | --- | --- |
| 200 bytes | 3,006 / 7,217; 3,176 / 6,128 | 2,068 / 2,877; 2,335 / 3,326 |
| 2 KB, starved of CPU time | 7,545 / 12,886; 7,692 / 16,581; 4,964 / 13,099 | 5,542 / 9,830; 7,668 / 12,517; 3,434 / 5,992 |

**Cost.** In the starved runs, admitted transfers took 1.3 to 1.9 s at the median, against 1.2 to 1.4 s, as plain transfers do in such an overload. And a client whose gateways report nothing now has no allowance for attacks.

On 120 machines the final p99 was then 2.6 to 2.8 s in three runs, and 5.6 s in a void one. Admission took 6 ms in the one that we broke down. The rest is two commits in sequence, so 2 s needs shorter rounds.

## A cold start

One connector at 40,000/s and a latency of 700 ms needs 28,000 transfers in flight before its first receipt, but a grant counted only up to 16,384. The refused callers were told to wait 5 s, because half of the first second's requests were refused.

| 16 validators, single runs on a quiet machine | refusals | p99 ms |
| --- | --- | --- |
| before, in [three earlier runs](connector-threads.md#on-a-quiet-machine) | 8,700 to 17,700 | 5,583 to 5,657 |
| `Retry-After` is at most the overload's age; the first run was on cold memory | 214,655; 46,936 | 11,215; 3,862 |
| and a cap of 32,768 | 16,134 | 1,853 |
| **and no cap** | 10,536 | 1,708 |
| the old cap, with a rate limit | 7,164 | 1,764 |

So the shorter delay alone caused more refusals: the retries met a window that was still capped. Without the cap, the simulator's p99 for 6 banks at ten times the capacity rises from 1,516 to 1,773 ms, and four other surges change by under 5%.

## What did not help

**A smaller initial window.** With 2,048, 1,024 and 512, the simulator's p99 for 13 banks at ten times the capacity was 2,554, 2,378 and 2,519 ms. Forty processes gave 2,441, 2,310 and 1,868 ms, but the last run had 30% more rounds a second.
With 2,048 and rounds as fast, it was 1,835 ms. So the p99 follows the capacity: gateways grant at least 60,000 transfers, whatever the validators can do.

Later runs with a longer surge had [up to 4.2 s at twice the capacity](../docs/internals/measurements.md#overload), where one run had 1.5 s. The windows had meanwhile lost the cap and begun to follow the validators' tick. We have not separated those causes.

## Wrong guesses

- **The window also held back the largest bank's pacs.008.** Every pacs.008 has the same keys, so its share was right. With that bank's connector and callers on one core, both windows carried 8,100/s at a p99 of 1.4 s.
  At 12,000/s that core is saturated, refusals and retries take a third of it, and the p99 is 14 s. That resembles the cluster's run, whose machine was 8% idle.
- **A stream cannot carry 100,000/s.** The debtors' twelve connectors saturated the machine. With debtors on the library, it is about 0.1 s behind the receipts.
- **A collapse under `--control timing-leak` was a regression.** All banks were refused, 21,185 times for 14,460 bundles. While the control held a frame, it reported round 0. Gateways took that for a handover, refused their queues and forgot their grants.
  With 22 validators the control caused 1,800 refusals, and 2,146 on the earlier code, against 75 without it.
