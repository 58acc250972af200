# Large banks under loss, and above the peak load

## Problem

On 120 machines under `mixed` and `random`, p99 was 5.3 s at 100,000 transfers/s, and 8.7 s at 30,000/s with an MTU of 1,500 and 1% loss. The rounds kept their pace, and small banks were on time.
The guesses were the authors' limit for the first case, and TCP's window for the second. The first was right. The second was wrong for these machines, whose default is BBR, and right for Linux's own default.

All times are p99 in ms of `honest_members`, from single runs of 8 to 14 s that include the cold start. A machine's later runs are faster, so the first row of a series is overstated.

## Loss: 24 machines, MTU 1500, 1% loss, `mixed` and `random`

| at 20,000/s, on 0f1647c's routing | receipts | copies for each bundle |
| --- | --- | --- |
| no loss | 786 | 0.22 |
| BBR, three runs | 1,049-1,393 | 0.58-0.65 |
| CUBIC | **6,750** | 0.67 |
| BBR, bundles of at most 32 transfers | 1,044 | 0.58 |
| BBR, one primary for each 180 transfers/s | 1,294 | 0.57 |

Under CUBIC the largest bank's connections had windows of 2 to 19 packets, and 100 to 700 KB unsent. So every stream now asks for BBR.
Smaller bundles gain about 35 ms on average, but multiply the largest bank's signatures and packets by six, and its 2-core machine has no reserve. They were not kept.

A trace of every bundle showed why the copies triple under loss. A large bundle reaches its primary after 46 / 96 / 202 ms (p50 / p75 / p90), against 28 / 47 / 180 without loss, and a standby stores its batch
47 / 96 / 225 ms after the seal, against 18 / 30 / 124. Standbys take that for a lost bundle. Those copies used up the client's debt, after which a bundle that was really lost waited 6 s,
and five late bundles stopped the whole client. The hour run's [late transfers](long-run.md) have the same pattern. Four changes follow from that:

- **The debt's limit grows with a bundle's age,** and a timely bundle no longer repays its own copies. Repaying a third, not half, failed the test with lying gateways (2,020 ms).
- **A client with several primaries sends one copy at first,** not two.
- **The backlog that stops a client follows its load.** A quarter of a second left latency at 670 ms two seconds after a tenfold overload, where the test allows 600. An eighth gives 360, like the fixed limit.
- **Each upload is acknowledged.** Any heartbeat had counted for all earlier ones, so a slow connection kept its turn: one had 3.5 MB unsent. The next bundle now goes to the primary with the fewest unfinished uploads.

| at 28,000/s, alternately | before: p99, max | copies | with all four and BBR | copies |
| --- | --- | --- | --- | --- |
| seed 1 | 2,212, 6,336 | 0.69 | 1,409, 2,016 | 0.44 |
| seed 2; the new code on machines whose default is CUBIC | 1,384, 3,410 | 0.69 | 1,319, 1,676 | 0.40 |
| seed 3 | 1,425, 4,198 | 0.68 | **1,638**, 2,175 | 0.44 |

So they halve the maximum, and show no certain gain in p99. They were not timed apart. A review found that a burst's needless copies then left a small bank in debt for minutes, which 6f75db2 cancels.
A simulator test found an older stall: after an overload the median latency was 8 s, so bundles whose standbys had no credit waited 10 s for their first timeout. That is now at most 5 s.

**On 120 machines they are not enough.** Two runs of 3bceeca had 11,665 and 1,647 ms. In the first the largest debtor settled 2,500 of its 8,100 transfers/s for ten seconds, while the rounds and the other banks kept their pace. It has no trace.
The second shows two likely causes. That machine's tunnel thread was 76% busy, so the burst after each stop of the client takes seconds to upload, and is late again. And BBR estimated one mostly idle connection at 0.7 Mbit/s, with 520 KB to send.
Not tried: reconnecting after a slow upload, pacing the burst after a stop, and asking again at once when a standby refuses the copy that it asked for.

## The rate under attack: 120 machines, the five largest banks' with 8 cores

A validator lowered its advertisement to the floor whenever one round's median batch took over 600 ms to finalize. Under attack that takes 550 to 650 ms at 100,000/s, and any run of wasted rounds exceeds it. W stayed near 460.

| rate | change | receipts | refusals by the queue; for lack of credit | W |
| --- | --- | --- | --- | --- |
| 100,000/s | none | 2,441 | 2,383; 110 | 440-710 |
| | three times the median's stored weight, and a delay averaged over 4 rounds | 1,458 | 1,125; 68 | 400-790 |
| | only the client's debt and backlog | 1,655 | 2,088; 47 | 420-620 |
| | both | 1,524 | 1,036; 43 | 420-910 |
| 150,000/s | both | **3,998** | 4,501; 200 | 440, the floor |
| | and a threshold of 800 ms, twice the credit, single copies | **2,703** | 1,538; 17 | 890-1,350 |
| | d66d833: 750 ms to the certificate, the usual credit, acknowledged uploads, [larger receive buffers](../docs/internals/network.md#streams); other machines | 1,614 | 1,438 in all | |
| 200,000/s | as in the row of 800 ms | **5,145** | 1,957; 57 | 1,000-1,780 |

At 200,000/s the tunnels of the largest debtor and creditor are full, at about 205 MB/s. The simulator was no help at these rates: at 48 validators it ran out of memory, and at 24 `max_batch_weight` binds first.

## The cost: floods of settling transfers

| limit, against 33 flooding banks after 5 s of history | receipts | highest W |
| --- | --- | --- |
| before | 1,335 | |
| faster, 600 ms | 1,663 | 2,115 |
| faster, 800 ms, twice the credit | **3,932** | 3,564 |
| faster, 750 ms to the certificate, on slower machines | **2,163** | |

A flood fills whatever the limit admits, so it settles at the threshold, while honest load must stay below it. No threshold on delay can therefore give a flood less latency than the highest honest load, and 150,000/s already has 1.6 s.
Two thresholds, with the stricter one while the median author is saturated, would trap an honest load at the floor.

So d314c40 told the two apart by history: while the network carried over 360,000 a second, it refused a debtor whose load had risen three times as much as the median debtor's. With 13 validators on one machine that took p99 from 1,155 to 852 ms.
On 120 machines it gave **7,340**, and 10,432/s: certificates stopped for seconds. I think that the rule switched the whole flood on and off, on an average over a second, so that each admission filled batches of a high W. That was not traced.
A token bucket for surges at each gateway would be smooth, but a flood without history, or with a longer one than the honest banks', would still meet the faster limit.

## Decision

The faster limit and the surge rule are reverted, because the promise under floods comes before the rate. b1df32f is the last commit that has them. With the old limit the flood has 1,327 ms after history, and 1,647 without.
The rate under attack thus stays near 75,000 to 100,000/s. A faster limit is safe only where shares cannot be earned by flooding, that is, where every member has a rate limit. Enabling it only there is the next design to try.
