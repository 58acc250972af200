# Runs on 120 machines during the work on 0.7.0

The machines are virtual, with 4 cores each, in three sites 30 ms apart. Their speeds differ by up to a factor of two, and their traffic passes through user-space tunnels.

## First cluster

**Question.** On one machine, 120 validators are limited by CPU time, so it can't show what the network's delay costs, and the simulator has overpromised before.
Do the adaptive tick, proposals on ACKs and the fix for rotating pauses shorten rounds on separate machines, and where does the rest of a round go? Does pacs.008 keep up with the library under attack? Only n = 120 has no spare voter and the real packet counts.

Commit a838b5ba with switches for experiments, at 30,000/s for 7 to 10 s, with random ids and all creditors reading, at an MTU of 1,500. A site is 40 consecutive indexes, so all Byzantine validators are in one. All machines had AVX-512 IFMA.
Attacks are `mixed` unless a row names a strategy. Each row is one run after one warm-up. None was void or had a violation.

| case | p50 / p99 ms | late | payload p99 ms | rounds/s | `batching`, mean ms |
| --- | --- | --- | --- | --- | --- |
| no faults, 0.6.0 | 297 / 500 | 0 | 502 | 15.3 | 90 |
| no faults | 212 / 363 | 0 | 375 | 16.9 | 78 |
| the same with a trace | 225 / 440 | 0 | 459 | 16.7 | 90 |
| the same with no wait for ACKs | 221 / 453 | 0 | 463 | 16.0 | 83 |
| `random`, 0.6.0 | 546 / 1,466 | 449 | 1,786 | 9.5 | 202 |
| `random` | 593 / 1,270 | 220 | 1,573 | 8.1 | 211 |
| the same with a trace | 591 / 1,303 | 233 | 1,532 | 8.4 | 208 |
| the same without proposals on ACKs | 567 / 1,106 | 55 | 1,434 | 8.7 | 174 |
| `random`, 1% loss | 711 / 1,548 | 66 | 2,408 | 7.8 | 247 |
| `random`, pacs.008 | 757 / 10,486 | 73,379 | 10,224 | 7.2 | 424 |
| `equivocate`, `random` | 490 / 954 | 0 | 1,327 | 8.6 | 156 |
| `combined`, `random` | 562 / 1,196 | 0 | 1,286 | 7.9 | 184 |
| `rotate` by pauses | 754 / 1,737 | 1,427 | 1,802 | 5.4 | 448 |
| the same with a trace | 667 / 1,212 | 0 | 1,327 | 6.2 | 431 |

**Answers.** Proposals on ACKs remove the `inclusion` stage without faults (44 to 2 ms). Under `random` we had gained almost nothing: rounds were slower than in 0.6.0, and the largest stage was the wait for a batch.
pacs.008 still collapsed for the largest bank, whose connector refused 205,000 requests, although its CPU time had halved. So CPU time was not the cause, as we had assumed.

## Second cluster

**Question.** After the fixes that the first traces led to, is the latency under attack lower than that of 0.6.0 in longer runs? Does the largest bank's pacs.008 load keep up, on one machine or split over two?
Are two-phase payments final within 2 s under attack? Do the new frame timings leak the proposer when each validator has its own machine?

Commit 5d087a69, otherwise as above, for 15 to 25 s. **These machines were slower**: 0.6.0 ran 6.3 rounds/s, against 9.5 on the first cluster, and single seconds had up to 40% steal time on the largest banks' machines.
Runs marked *void* had 60% on some machine for 10 s, and were not repeated. Unanswered transfers make a p99 a lower bound.

| case | p50 / p99 ms | worst bank's p99 | late | unanswered | rounds/s |
| --- | --- | --- | --- | --- | --- |
| no faults, *void* | 253 / 498 | 905 | 0 | 0 | 14.5 |
| `random`, 0.6.0 | 918 / 1,950 | 5,866 | 6,011 | 0 | 6.3 |
| `random` | 764 / **6,685** | 9,175 | 40,660 | 9,217 | 6.5 |
| `combined`, `random` | 806 / **11,993** | 14,680 | 160,750 | 48,867 | 6.7 |
| `rotate` by pauses | 1,429 / 2,884 | 4,358 | 65,065 | 0 | 3.3 |
| `random`, pacs.008 | 1,097 / 14,942 | 16,515 | 127,646 | 67,946 | 5.7 |
| the same with `--split-rate 6000` | 1,092 / 8,716 | 11,338 | 48,454 | 13,240 | 5.6 |
| `random`, `--two-phase`, *void*; final 3,777 / 17,646 | 1,271 / 16,712 | 17,564 | 175,894 | 143,321 | 5.6 |
| `traffic` for 60 s, *void* | 1,226 / 29,360 | 31,195 | 697,903 | 223,133 | 5.3 |

No check found a wrong answer. In the two-phase run, one machine did not finish its checks in time.

**The largest banks fell behind, through the library too, and more than in 0.6.0.** Under `random` the small banks gained (p99 1,212 against 1,778 ms), and rounds kept their pace. The loss is in `batching`, whose p99 was 4.2 to 8.0 s, with fewer refusals than in 0.6.0.
So bundles wait between the client and a batch. We have not found why. Starved machines and the code both changed since the first cluster, which had no such case. The routing changes between the two are the [upload probes](slow-uplink.md) with the bound on intake, and the window's horizon.
Machine 0 was under 60% busy during `random`, about 80% during `combined`, and over 90% with one pacs.008 connector, so CPU time can explain only the last. The questions about pacs.008 and two phases stay open until this is fixed.

| leak test | rounds | lowest tag found | by chance | any detector significant |
| --- | --- | --- | --- | --- |
| `traffic` | 337 | 11.9% | 13.8% | no |
| control, size | 86 | 37.2% | 15.3% | yes |
| control, timing | 78 | 59.0% | 13.2% | yes |

## One machine

4436a9e6 and 87231922 ran alternately on a quiet machine of 32 EPYC cores without IFMA, by the method of [the manual](../docs/performance-one-machine.md). The cells are the three runs in order. The first run of 0.6.0 was on cold memory.

| case | release | honest p99 ms | worst 5 s, per s | CPU ms for each validator and round |
| --- | --- | --- | --- | --- |
| no faults | 0.6.0 | 9,503; 3,457; 2,310 | 5,511; 20,587; 23,349 | 54; 50; 50 |
| | 0.7.0 | 1,229; 1,229; 1,122 | 24,475; 25,762; 24,917 | 47; 46; 44 |
| `mixed`, `traffic` | 0.6.0 | 9,699; 7,537; 6,816 | 8,750; 9,583; 10,097 | 94; 72; 79 |
| | 0.7.0 | 3,654; 3,146; 3,932 | 19,434; 21,232; 17,361 | 92; 77; 76 |

Most of the gain in latency is the end of the collapse, not cheaper rounds: a round costs only a tenth less. Without faults, the service threads fell from 3.9 to 1.6 cores, and the frame threads from 12.3 to 10.9.
The executors rose from 1.8 to 3.1 cores, far more than the settled rate did. We have not separated the causes: the longer entries, the new payment rules, and dropping history from the page cache.
