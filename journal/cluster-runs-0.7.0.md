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
