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

4436a9e6 and 87231922 ran alternately on a quiet machine of 32 EPYC cores without IFMA, by the method of [the manual](../docs/internals/performance-one-machine.md). The cells are the three runs in order. The first run of 0.6.0 was on cold memory.

| case | release | honest p99 ms | worst 5 s, per s | CPU ms for each validator and round |
| --- | --- | --- | --- | --- |
| no faults | 0.6.0 | 9,503; 3,457; 2,310 | 5,511; 20,587; 23,349 | 54; 50; 50 |
| | 0.7.0 | 1,229; 1,229; 1,122 | 24,475; 25,762; 24,917 | 47; 46; 44 |
| `mixed`, `traffic` | 0.6.0 | 9,699; 7,537; 6,816 | 8,750; 9,583; 10,097 | 94; 72; 79 |
| | 0.7.0 | 3,654; 3,146; 3,932 | 19,434; 21,232; 17,361 | 92; 77; 76 |

Most of the gain in latency is the end of the collapse, not cheaper rounds: a round costs only a tenth less. Without faults, the service threads fell from 3.9 to 1.6 cores, and the frame threads from 12.3 to 10.9.
The executors rose from 1.8 to 3.1 cores, far more than the settled rate did. We have not separated the causes: the longer entries, the new payment rules, and dropping history from the page cache.

## Third cluster

**Question.** Where do the largest banks' bundles wait under attack? One machine did not reproduce it, and lacks the tunnels, the 120 separate TCP paths and the steal time.
The clients log each bundle's events, and the machines sample their TCP connections. A switch disables the upload probes, and 0.6.0 runs beside them.

Commit 68c909aa with logs, for 15 to 25 s. **This build and the next two had no link-time optimization**, which 0.6.0's had, so they overstate our CPU time. In the capped runs, machine 0 had 220 Mbit/s, and a real-time process took about 45% of machines 1 and 2.

| case | p50 / p99 ms | late | unanswered | payload p99 ms | rounds/s |
| --- | --- | --- | --- | --- | --- |
| no faults; machine 3 had 56% steal time | 223 / 1,516 | 1,501 | 0 | 1,794 | 16.3 |
| `random` | 631 / 1,229 | 0 | 0 | 1,507 | 7.1 |
| the same without probes | 621 / 1,245 | 914 | 0 | 1,597 | 7.3 |
| `random`, 0.6.0 | 712 / 1,286 | 9 | 0 | 1,581 | 7.4 |
| `combined`, `random` | 653 / 1,499 | 1,399 | 0 | 1,802 | 7.2 |
| `random`, pacs.008 | 748 / 8,651 | 85,663 | 11,404 | 14,484 | 6.8 |
| `random`, `--two-phase`; final 1,541 / 2,566 | 660 / 1,344 | 16 | 0 | 1,696 | 7.1 |
| capped, *void* | 839 / 16,908 | 225,499 | 138,679 | 20,578 | 6.6 |
| capped without probes, *void* | 837 / 13,632 | 220,601 | 78,320 | 20,316 | 6.7 |
| capped, 0.6.0, *void* | 852 / 16,581 | 157,321 | 96,631 | 17,039 | 6.9 |

**Answer.** The second cluster's result was no regression, but a [collapse of a saturated uplink](upload-window.md) that 0.6.0 shares. With pacs.008, the largest bank's bundles took 1.6 s at p99, so the rest was a queue before its client, on a machine that was 92% busy.

## Fourth cluster

**Question.** Do the bursts of gateways that seal large bundles set the length of a round under attack? Loopback has no link rate, so only separate machines can tell.
The cases lower the load, shrink the bundles, spread them over more gateways, and copy them sooner.

All runs are `random` for 15 s. Some machines had no AVX-512. Machine 0 had 27% steal time in the first run, and none in the last.

| case | p50 / p99 ms | small banks' p50 / p99 | rounds/s | median Mbit/s |
| --- | --- | --- | --- | --- |
| default | 781 / 10,617 | 705 / 1,262 | 6.4 | 147 |
| 3,000/s | 631 / 1,180 | 610 / 1,090 | 7.0 | 89 |
| bundles of 48 | 719 / 1,557 | 696 / 1,237 | 6.5 | 168 |
| and 3.7 times the primaries | 863 / 7,176 | 746 / 1,450 | 6.4 | 153 |
| bundles of 24, 5.5 times the primaries, *void* | 910 / 8,847 | 840 / 1,458 | 6.0 | 156 |
| bundles of 48, 3.7 times the primaries, every silent primary replaced, *void* | 900 / 8,716 | 815 / 1,491 | 6.2 | 161 |
| and earlier copies, *void* | 928 / 6,324 | 836 / 2,097 | 6.0 | 162 |
| default, *void* | 796 / 1,688 | 766 / 1,483 | 6.4 | 165 |

**Answer.** No: the protocol's waits set the round, at any load. And the attack's fixed traffic is more than that of the whole load.

## Fifth cluster

**Question.** Why does a round under attack take 141 ms on machines, 110 ms between local processes and 83 ms in the simulator? All validators trace their steps.
Does the upload window prevent the collapse when the largest bank's link is capped just below its need?

**These were the slowest machines so far.** Machine 0 had 13 to 49% steal time, most runs were void, and the largest bank fell behind even without faults. The window's comparison is in [upload-window.md](upload-window.md).
The build also halved the interval between a small bank's bundles under attack. That raised the bundles from 1,150 to 2,800 a second, with no gain that these machines could show, so it was dropped.

## Sixth cluster

**Question.** Which resource caps 120 validators between 150,000 and 600,000/s? One machine cannot carry those rates with that many. Which of several waits in a round can go, judged by switches on the same machines? The MTU is 60,000.

Commit 58d41803 with rate limits on all members, for 12 s. Four runs are *void* because one machine's client was not ready at the start. The switches of the rounds have their own entries.

| case | p50 / p99 ms | worst 5 s, per s | refusals for each bundle | rounds/s |
| --- | --- | --- | --- | --- |
| 30,000/s, `random`, *void* | 687 / 1,163 | 24,651 | 0.04 | 7.0 |
| 150,000/s, `random`, *void* | 1,117 / 11,076 | 84,079 | 0.2 | 6.4 |
| 200,000/s | 2,585 / 8,978 | 78,322 | 2.1 | 11.7 |
| 300,000/s, split | 4,657 / 9,241 | 84,127 | 4.1 | 9.3 |
| 300,000/s, split, `random`, *void* | 6,504 / 12,976 | 56,033 | 5.9 | 6.3 |
| 600,000/s, split, *void* | 6,337 / 12,911 | 147,298 | 4.8 | 9.8 |

**Answer.** Gateways refused each bundle several times while machines were 30 to 50% idle, which looked like a limit of admission. The cause was [a missing filter of the ID index](throughput-ceilings.md#a-merge-lost-its-filter) on half of the validators. Once they had recovered, the same runs carried 250,000 to 300,000/s.

## Seventh cluster

**Question.** With the shorter waits of a round, the cheaper connector and the new read path, which of the main job's cases meet their targets on the reference cluster, beside 0.6.0? That includes pacs.008, two phases, packet loss and slow machines.

Commit 348fa4fc, for 15 or 20 s. These were slow machines again: 12.5 rounds/s without faults. A run with 1% loss was spoiled by unequal start times.

| case | p50 / p99 ms | late | unanswered | payload p99 ms | rounds/s |
| --- | --- | --- | --- | --- | --- |
| no faults | 300 / 602 | 0 | 0 | 623 | 12.5 |
| `random` | 820 / 2,015 | 6,051 | 0 | 2,261 | 6.5 |
| `random`, 0.6.0 | 986 / 12,124 | 146,703 | 50,008 | 12,059 | 6.3 |
| `combined`, `random` | 752 / 1,655 | 940 | 0 | 1,745 | 6.6 |
| `random`, five machines at half speed | 778 / 1,630 | 1,595 | 0 | 1,679 | 6.5 |
| `rotate` by pauses, *void* | 1,222 / 2,146 | 7,454 | 0 | 2,196 | 3.9 |
| `random`, pacs.008 | 924 / 10,486 | 87,020 | 18,837 | 10,486 | 6.5 |
| `random`, `--two-phase`; final 2,243 / 6,824 | 966 / 5,571 | 121,051 | 741 | 5,734 | 6.4 |
| both; final 3,746 / 13,279 | 970 / 13,107 | 95,829 | 60,911 | 13,238 | 6.4 |

**Answer.** None meets its target. The library no longer collapses where 0.6.0 does, by one pair of runs in which 0.6.0 had more steal time (10% against 6% on machine 0). Small banks have a p99 of 1.3 to 1.5 s in every attack by cut-offs.
With pacs.008, machine 0 was 8% idle: its connector and client took 38% of it, the generator 11%, the tunnel 21%, and the validator 16%.
With two phases that machine was 29% idle, and the time went to `admission`. We suspect the client's window, whose share of a block's entries falls to a third with acceptances and completions. That is not confirmed.

## Eighth cluster

**Question.** Do the new waits and messages of a round leak the proposer? Which rates hold now that an ID merge keeps its filter? The MTU is 60,000.

The runs are of commit 1dd91941, for 12 or 15 s.

| case | p50 ms | p99 ms | late | worst 5 s, per s | payload p99 ms | worst creditor |
| --- | --- | --- | --- | --- | --- | --- |
| `traffic` for 120 s, *void* | 378 | 717 | 0 | 27,416 | 774 | 799 |
| `random`, pacs.008, split at 4,000/s | 411 | 758 | 0 | 27,787 | 852 | 905 |
| 100,000/s, `random`, split at 7,000/s | 386 | 733 | 0 | 90,345 | 1,131 | 1,352 |
| 150,000/s, `random`, split at 7,000/s | 644 | 1,507 | 2,938 | 129,630 | 1,630 | **2,048** |
| 150,000/s, no faults, *void* | 245 | 393 | 0 | 141,244 | **10,682** | **10,813** |
| 200,000/s, no faults, split at 10,000/s | 268 | 420 | 0 | 189,390 | 946 | 1,278 |
| 300,000/s, no faults, split at 10,000/s | 374 | 594 | 0 | 277,557 | **6,980** | **8,847** |

The two attacks above 30,000/s ended with 433 and 350 transfers unanswered, counting the Byzantine banks'.

| case | scored against | rounds | found | chance | any detector beats chance |
| --- | --- | --- | --- | --- | --- |
| `traffic`, *void* | the honest proposer | 1,036 | 12.2% | 12.9% | no |
| the same run | the lowest honest tag | 1,292 | 12.1% | 13.0% | no |
| `size-leak` control | the lowest honest tag | 133 | 66% | 12.8% | yes |
| `timing-leak` control | the lowest honest tag | 106 | 91% | 15.1% | yes |

We ran no 0.6.0 beside them, which was a mistake: these machines were much faster, and the code's share of the gain is unknown.
Rounds under attack ran at 10.7 a second, against 7.0 on the sixth cluster, which had the same MTU and the earlier rules.

**Answer.** No detector beat chance in 1,036 rounds, and both controls were caught. Receipts now keep up at 300,000/s without faults, and at 150,000/s under attack.
Payloads are the next ceiling: they fall behind at 150,000/s for one unsplit creditor, below the computed 175,000/s, and at 300,000/s with split banks, for a reason that we have not traced.

## Ninth cluster

**Question.** Where does the time of the main job go on 120 machines, for each phase and machine? Which rates hold now, payloads included? What do Bluestreak and Mysticeti carry on the same machines?
One machine cannot answer these, because its disk and cores limit 120 validators at the main job's rate. The MTU is 60,000.

Commit f6776149, for 10 or 12 s, with no warm-up run. The median machine lost 8 to 14% of its time to its host, and the worst over 60%, so most runs are *void*. Payload figures near 11 s are the age at the end of the drain.

| case | p50 / p99 ms | late | settled per s | payload p99 ms | rounds/s |
| --- | --- | --- | --- | --- | --- |
| no faults, *void* | 352 / 549 | 0 | 29,094 | 553 | 11.5 |
| 10,000 accounts and 18 currencies, *void* | 352 / 541 | 0 | 29,019 | 545 | 11.6 |
| 33 `silent`, *void* | 369 / 602 | 0 | 28,936 | 602 | 9.7 |
| `random`, *void* | 837 / 1,344 | 71 | 27,421 | 1,417 | 6.3 |
| `random`, 0.6.0, *void* | 939 / 1,573 | 21 | 27,441 | 1,614 | 5.9 |
| `random`, pacs.008, *void* | 893 / 1,557 | 1,177 | 27,320 | 1,614 | 6.0 |
| `random`, two phases; the final p99 is 2,810 | 889 / 1,597 | 544 | 27,021 | 1,663 | 6.1 |
| 150,000/s | 414 / 688 | 0 | 144,888 | 934 | 10.7 |
| 300,000/s, split | 744 / 2,458 | 71,887 | 286,446 | 10,879 | 8.1 |
| 450,000/s, split | 3,652 / 10,682 | 3,582,683 | 237,728 | 11,010 | 7.0 |
| 120,000/s, `random`, *void* | 963 / 2,196 | 20,935 | 111,663 | 4,178 | 5.8 |
| 200,000/s, `random`, split | 1,653 / 4,047 | 637,589 | 165,162 | 10,879 | 4.7 |
| 300,000/s, `random`, split | 3,928 / 10,420 | 2,629,470 | 172,113 | 11,010 | 4.1 |

In the second and the last run, one machine did not finish its checks in time, which the report counts as a violation. No check that finished found one.

**Answer.** One unsplit creditor now keeps up at 150,000/s, and pacs.008 no longer falls behind, though at this MTU it had not been tried unsplit before. These machines end near 290,000/s without faults and 170,000/s under attack.
**Beyond that the rate falls:** 450,000/s offered settle 17% less than 300,000/s, against invariant 15. The rate limits that these runs need admit more than the machines can carry.
[Where the time goes](where-the-time-goes.md) and [the peers](peers.md) have their own entries.

## Tenth cluster

**Question.** What are the release's figures on the reference cluster, three times each and beside 0.6.0? Is the leak test at chance over 2,000 rounds, does a run of minutes stay flat, and what does 1% loss cost?

Commit e25759ed at an MTU of 1,500. [The next section](#the-main-job-at-e25759ed) has every run but these:

| case | p50 ms | p99 ms | late | payload p99 ms | worst bank, ms | worst 5 s, per s |
| --- | --- | --- | --- | --- | --- | --- |
| `random`, f6776149 | 598; 698; 669 | 1,147; 1,360†; 1,352 | 0; 19; 54 | 1,270; 1,384; 1,384 | 1,991 | 26,228 |
| `size-leak` control | 647 | 1,319 | 33 | 1,344 | 1,991 | 25,814 |
| `timing-leak` control | 1,235 | **10,748** | 129,140 | **10,748** | **11,338** | **17,322** |

**Answer.** The leak test is at chance, and runs of minutes stay flat: 3 of 340 seconds had a p99 above 2 s under cut-offs, and 4 of 180 under pauses. Each of them had a machine with over 50% steal time.
No latency target is met. Against 0.6.0 the median under `random` falls by 18%, but the p99 by only 6 to 31%. The large gain is pacs.008, which no longer collapses. Its p99 is 7 to 54% above the library's, where the target was 15%.
1% loss raises the p99 by 24 to 58%, where the target was 25% for every bank.
In the `timing-leak` control the largest bank fell behind, with 21,185 refusals for 14,460 bundles. We suspected the new windows. The cause was the control itself, which reported round 0 while it held a frame, so that gateways dropped their queues. It is fixed, and its latency here means nothing.

Seed 2 of `rotate` fell to 19,026/s in one window. We did not trace it. The budget allowed one or two runs of 0.6.0 for the minor rows, and runs of minutes under only two attackers.

## The main job at e25759ed

Commit e25759ed at 30,000/s and an MTU of 1,500, for 10 s unless stated, alternating with release 0.6.0. Each cell lists every run. The last two columns have the worst bank's p99 and the lowest rate of any run.

| case | p50 ms | p99 ms | late | payload p99 ms | worst bank, ms | worst 5 s, per s |
| --- | --- | --- | --- | --- | --- | --- |
| no faults | 249; 267; 262 | 420†; 446; 434 | 0; 0; 0 | 424; 446; 438 | 578 | 28,371 |
| the same, 0.6.0 | 304; 319; 316 | 512†; 631; 500† | 0; 0; 0 | 514; 766; 502 | 885 | 27,761 |
| `random` | 650; 634; 627 | 1,196; 1,188; 1,229 | 0; 0; 0 | 1,237; 1,229; 1,270 | 1,786 | 24,632 |
| the same, 0.6.0 | 832; 756; 775 | 1,745; 1,278; 1,302 | 1,739; 216; 0 | **2,015**; 1,450; 1,712 | **3,097** | 23,453 |
| `rotate` | 463; 623; 564 | 881; **2,007**; 1,262 | 0; 3,077; 0 | 885; **2,015**; 1,253 | **2,261** | **19,026** |
| `random`, strategy `equivocate` | 756; 558; 614 | **3,834**; 1,073; 1,139 | 33,577; 0; 0 | **3,818**; 1,122; 1,180 | **4,063** | 23,842 |
| the same, 0.6.0 | 844 | 1,663 | 906 | 1,843 | **2,032** | 24,234 |
| `random`, strategy `combined` | 662; 620; 561 | 1,425; 1,262; 1,401 | 0; 51; 675 | 1,434; 1,294; 1,409 | 1,991 | 26,096 |
| `random`, five machines at half speed | 679; 615; 578 | 1,548; 1,352; 1,319 | 460; 129; 0 | 1,606; 1,384; 1,434 | **2,015** | 25,477 |
| `rotate` by pauses | 731; 793; 786 | 1,974; 1,712†; 1,917 | 2,767; 869; 2,105 | 1,999; 1,737; 1,942 | **2,196** | 25,321 |
| the same, 0.6.0 | 1,192; 1,254 | **2,097**; **2,245**† | 3,764; 7,224 | **2,146**; **2,294** | **2,785** | 21,845 |
| `random`, pacs.008 | 714; 753; 686 | 1,483; 1,827; 1,319 | 738; 1,728; 148 | 1,548; 1,933; 1,384 | **3,555** | 24,899 |
| the same, 0.6.0 | 906 | **9,044** | 66,040 | **8,978** | **9,503** | 20,994 |
| `random`, two phases, until reserved | 781; 780; 702 | 1,753; **2,048**†; 1,393 | 851; 3,186; 259 | 1,810; **3,326**; 1,565 | **9,634** | 23,776 |
| no faults, 1% loss | 391; 345 | 623†; 537† | 0; 0 | 1,491; 582 | 1,344 | 27,598 |
| `random`, 1% loss | 786; 837 | 1,647; 1,884† | 735; 2,129 | 1,704; 1,942 | **5,538** | 25,217 |
| the same, 0.6.0 | 908 | 1,614 | 559 | **2,277** | 1,892 | 24,628 |
| `traffic` for 340 s | 619 | 1,221† | 2,807 | 1,327 | 1,360 | 25,196 |
| `rotate` by pauses for 180 s | 824 | 1,581† | 5,382 | 1,614 | 1,770 | 24,596 |

Two-phase payments need two commits, and were final with a p99 of **2,847; 5,628†; 2,552** ms. Two of those runs, and one with loss, ended with 40 to 114 transfers unanswered.
In the worst `equivocate` run only the largest bank was late, whose machine lost over 40% of its time to its host.
Each release ran under its own benchmark, so the `mixed` strategies differ. `combined` and five slow machines are not in that of 0.6.0.

| case | scored against | rounds | found | chance | any detector beats chance |
| --- | --- | --- | --- | --- | --- |
| `traffic` for 340 s† | the lowest honest tag | 2,507 | 12.3% | 12.9% | no |
| the same run | the honest proposer that won | 1,951 | 14.5% | 12.8% | no, at p = 0.017 |
| `size-leak` control | the lowest honest tag | 109 | 54% | 16.8% | yes |
| `timing-leak` control | the lowest honest tag | 103 | 61% | 14.6% | yes |
