# Runs on 120 machines during the work on 0.8.0

The machines are virtual, with 4 cores each, in three sites 30 ms apart (bank i at site i mod 3), at an MTU of 1,500. Their speeds differ by up to a factor of two, and their traffic passes through user-space tunnels.
The load is 30,000 transfers/s of 2 KB with random ids, and all creditors read. A run takes 10 s unless stated. † marks a void run.

## First cluster

**Question.** Where does the time go after the fixes of rule version 5, which have not run on separate machines? How much of a round under attack is due to the disk, to the tick, to the attacker's moves and to the lack of a spare voter?
One machine cannot answer this, because its cores and its disk limit 120 validators.

Commit afa333ad, once each. The median machine had 14% steal time. In the pacs.008 run one machine did not finish its checks.

| case | p50 ms | p99 ms | small banks' p99 ms | late | payload p99 ms | round ms | worst 5 s, per s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no faults | 314 | 541 | 483 | 0 | 553 | 80 | 28,047 |
| no faults, `--tick-ms 10` | 307 | 549 | 442 | 0 | 778 | 67 | 28,155 |
| `random` | 822 | **2,146**† | 1,368 | 3,552 | **2,179** | 154 | 25,416 |
| the same, another seed | 756 | 1,786† | 1,294 | 1,003 | 1,892 | 147 | 25,884 |
| `random`, data on a tmpfs | 756 | 1,409† | 1,327 | 27 | 1,556 | 147 | 25,715 |
| `random`, `--tick-ms 10` | 874 | **2,589** | 1,442 | 5,488 | **3,244** | 148 | 25,185 |
| `random`, `--hold-ms 400` | 946 | **2,261** | 1,663 | 5,327 | **4,391** | 168 | 23,509 |
| `silent`, `random` | 663 | 1,196† | 1,081 | 0 | 1,606 | 149 | 25,957 |
| `silent`, fixed victims | 660 | 1,376† | 1,294 | 0 | 1,458 | 172 | 25,931 |
| `random`, pacs.008 | 942 | **2,392** | 1,868 | 8,847 | **2,326** | 156 | 24,577 |
| `random`, two phases | 866 | **2,163** | **2,081** | 4,947 | **2,834** | 149 | 25,150 |
| `rotate` by pauses | 1,370 | **4,391** | **2,081** | 77,526 | **4,456** | 249 | **18,407** |

**Answer.** We had expected the attacker's period or the disk to set a round. It is no shorter without moves, without a disk or with a shorter tick. [The slowest machines](starved-voters.md) set it.

## Second cluster

**Question.** What do the frame thread of a machine with steal time, the slowest bundles and a two-phase payment wait for? Which prototypes shorten those waits? Do retries delay new transfers at n = 120?
Only these machines have steal time, tunnels and no spare voter.

**Answer.** The 21 runs of prototypes are in [starved voters](starved-voters.md), [stragglers](stragglers.md), [near gateways](near-gateways.md), [two phases](two-phase-waits.md) and [retries](bug-retries-delay-new-transfers.md).
The first fix for retries, which had passed on one machine, doubled the p99 here. In two runs one machine did not finish its checks.

## Third cluster

**Question.** Which of the prototypes that the traces led to shorten a round or a transfer? How much of the latency under attack remains if no honest machine is starved?

**Answer.** Those entries and [huge pages](huge-pages.md) have the 26 runs. In two, one machine did not finish its checks. The second question failed: we chose the honest machines by their steal time in one warm-up, and it moved within minutes.
In most runs one of the three largest banks had a machine with 50 to 65% steal time, and fell behind. That gave afa333ad a p99 of 6.8† and 10.0 s under `random`, so only rounds, stages and small banks can be compared there.

## Fourth cluster

**Question.** What are the figures of the merged changes, three times each and beside afa333ad? Do they hold for other periods of the attacker and other strategies? Is the leak test at chance over 2,000 rounds, and is any transfer late in five minutes?

The two commits ran alternately. dbcab1c7 lacks only a later change to how a client disputes a list of used ids. In one pacs.008 run of afa333ad, one machine did not finish its checks. No check found a wrong answer.

| case | p50 ms | p99 ms | small banks' p99 ms | late | payload p99 ms | round ms | worst 5 s, per s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no faults, afa333ad | 253; 236; 246 | 647; **4,588**; **9,962** | 381; 344; 375 | 0; 24,066; 32,035 | 905; **4,555**; **9,962** | 71; 67; 69 | 26,025 |
| the same, dbcab1c7 | 222; 215; 234 | 1,876; 1,466; **8,520** | 360; 369; 373 | 2,120; 494; 33,045 | 1,835; 1,499; **9,962** | 65; 63; 66 | 25,801 |
| `random`, afa333ad | 680; 604; 713 | **7,274**; **3,818**; **9,437** | 1,106; 1,114; 1,122 | 32,506; 14,736; 32,251 | **7,209**; **4,030**; **9,372** | 141; 126; 147 | 23,007 |
| the same, dbcab1c7 | 665; 631; 690 | **6,029**; 1,335†; **5,341** | 1,155; 1,172; 1,155 | 32,904; 253; 31,182 | **6,029**; 1,360; **5,341** | 134; 135; 141 | 23,429 |
| `random`, pacs.008, afa333ad | 626; 740; 692 | 1,630; 1,663; 1,704 | 1,024; 1,180; 1,163 | 809; 1,229; 964 | **2,605**; 1,728; **11,141** | 128; 133; 146 | 25,617 |
| the same, dbcab1c7 | 585; 694; 668 | 1,270; **2,245**; 1,548 | 1,073; 1,172; 1,262 | 577; 5,251; 752 | 1,958; **2,212**; **2,507** | 121; 136; 137 | 24,166 |
| `random`, two phases, until reserved, afa333ad | 757; 760; 645 | 1,696; **12,911**; 1,278 | 1,540; 1,229; 1,057 | 1,070; 32,765; 92 | 1,851; **13,238**; 1,466 | 143; 151; 146 | 22,352 |
| the same, dbcab1c7 | 782; 658; 644 | **10,092**; **2,015**; 1,417 | 1,581; 1,122; 1,090 | 47,982; 3,072; 0 | **10,224**; **2,081**; 1,556 | 140; 135; 136 | 22,611 |
| `rotate` by pauses, afa333ad | 854; 785; 718 | **2,408**; **7,471**†; 1,409 | **2,294**; 1,221; 1,384 | 14,858; 30,859; 0 | **2,425**; **7,438**; 1,434 | 190; 166; 174 | 22,550 |
| the same, dbcab1c7 | 558; 565; 548 | 1,294; **7,242**†; 1,065 | 1,065; 1,114; 1,081 | 459; 32,593; 0 | 1,311; **7,242**; 1,098 | 131; 129; 133 | 24,451 |
| `random`, `--hold-ms 100`, afa333ad | 482 | 909 | 827 | 0 | 1,081 | 104 | 26,423 |
| the same, dbcab1c7 | 448 | 1,081 | 1,098 | 6 | 1,180 | 105 | 27,968 |
| `random`, `--hold-ms 220`, afa333ad | 519 | 1,294 | 1,012 | 663 | 1,417 | 117 | 27,126 |
| the same, dbcab1c7 | 578 | 1,663 | 1,155 | 1,176 | 1,696 | 125 | 25,988 |
| `random`, `--hold-ms 400`, afa333ad | 588 | 1,335 | 1,155 | 202 | 1,368 | 133 | 26,675 |
| the same, dbcab1c7 | 550 | 1,434 | 1,139 | 494 | 1,466 | 122 | 26,539 |
| `random`, strategy `equivocate`, afa333ad | 692 | **10,224** | 1,090 | 32,289 | **10,158** | 136 | 23,787 |
| the same, dbcab1c7 | 559 | 1,196 | 1,163 | 0 | 1,278 | 127 | 26,172 |
| `random`, strategy `combined`, afa333ad | 558 | 1,352 | 1,319 | 0 | 1,376 | 124 | 24,960 |
| the same, dbcab1c7 | 492 | 1,057 | 1,057 | 4 | 1,090 | 122 | 27,341 |
| no faults, 15,000 retries/s, afa333ad | 268 | 545 | 426 | 0 | 545 | 69 | 28,249 |
| the same, dbcab1c7 | 237 | 477 | 338 | 0 | 481 | 65 | 28,558 |

Two-phase payments were final with a p99 of 2,922; 13,877; 2,296 ms before, and 12,329; 2,904; 2,417 after. A run of 330 s under `traffic`† had a p99 of 1,147 ms.

The second largest bank had drawn one of the five worst honest machines. So we then sorted each site's machines by their mean steal time over 31 runs, and gave the best to the largest banks and the worst to the Byzantine validators. That favors the system.

| case | p50 ms | p99 ms | small banks' p99 ms | late | payload p99 ms | round ms | worst 5 s, per s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no faults, afa333ad | 247; 256; 233 | 404; 436; 404 | 377; 430; 352 | 0; 0; 0 | 408; 446; 408 | 71; 71; 67 | 28,615 |
| the same, dbcab1c7 | 210; 205; 214 | 369; 324†; 358† | 395; 364; 408 | 0; 0; 0 | 379; 328; 364 | 64; 62; 64 | 28,646 |
| `random`, afa333ad | 468; 523; 589 | 946; 1,065; 1,188 | 918; 946; 1,057 | 0; 0; 0 | 1,024; 1,114; 1,245 | 107; 117; 126 | 27,147 |
| the same, dbcab1c7 | 463; 508; 538 | 836; 1,024; 1,057 | 852; 1,040; 1,090 | 0; 0; 0 | 918; 1,057; 1,090 | 112; 121; 121 | 27,257 |

**Answer. Every latency target is missed, and the gains are small.**

| case | target p99 | what changed |
| --- | --- | --- |
| no faults | 210 ms | On sorted machines p50 and p99 fell by about 15%, in all three pairs |
| `random` | 420 ms | On sorted machines the p99 fell by 4 to 12%, which is within one run's noise. On unchosen ones the small banks gained nothing, and their p99 was 3 to 5% higher |
| other periods | the same gain | None is shown: the p99 was 7 to 29% higher in single runs at 100, 220 and 400 ms |
| pacs.008 | within 15% of the library | Unchanged. On sorted machines it is twice the library's, and the slowest 1% wait 1.5 s in `admission` |
| two phases | 1,000 ms | Unchanged |
| pauses | 1,000 ms | Rounds and p50 fell by about a quarter, in all three pairs |

**The fixes of congestion did not keep a large bank from falling behind on a starved machine.** It did so in both commits, and in none of the runs on sorted machines. Whether less traffic for copies would save it, or its machine cannot carry the upload at all, was not measured.
Retries delayed neither commit here, although they had delayed afa333ad's code on the second cluster.

The leak test found no significant detector, but the attacker's own score was 1.2 points above chance, at p = 0.044. Only `traffic`, which moves like `random`, ran for five minutes, and 9,680 honest transfers were late. Seven honest machines were starved in that run.
At 0f8cd115, which has that later change, the model check and 12,000 fresh simulator seeds passed.

## Fifth cluster

**Question.** Do memory and latency stay flat for a whole hour at 30,000/s with kills, lost disks and an archive outage, and what is the memory that a validator keeps after a lost disk? One machine lacks the room for the hour's four archives. Four machines of 8 cores run one validator each.

A first start failed, because generating the hour's load takes over a minute. The archives were in memory, and on three machines their oldest objects moved to disk behind symbolic links to make room.

**Answer.** [The manual](../docs/internals/long-run.md#the-last-run) has the figures. The step after a lost disk did not last. Memory still rose by 124 to 273 MB, which was [traced later](memory-growth.md). The rising descriptors were no leak: `VolatileFileSystem` keeps one for each file, and the ID chain gains files.

## Sixth cluster

**Question.** What do the later fixes cost or gain under attack on 120 machines? They change the mesh's repeats, the handling of READYs, the connector's queue and the entries of a pacs.008, and one machine saturates before any of that shows.

d62e5c3a and bf7d9fe1 ran alternately, for 10 s under `mixed`. No run was void, and no check found a wrong answer. **This cluster and the next two compared [different build profiles](#ninth-cluster), so their answers overstate the losses.**

| case | d62e5c3a: p50 ms | p99 ms | round ms | bf7d9fe1: p50 ms | p99 ms | round ms |
| --- | --- | --- | --- | --- | --- | --- |
| `random` | 546; 519; 590 | 1,081; 1,262; 1,524 | 123; 118; 128 | 453; 563; 570 | 1,090; 1,614; 1,106 | 99; 122; 129 |
| pacs.008 | 502; 532; 679 | 2,638; 2,163; 1,860 | 106; 113; 143 | 807; 818; 804 | **5,669; 4,358; 5,440** | 132; 132; 127 |
| two phases, until final | | 2,558 | 129 | | 4,176 | 129 |
| pauses | 508 | 1,302 | 128 | 662 | 1,532 | 154 |

**Answer.** The library's path is unchanged, and pacs.008 is much slower: 31,000 to 41,000 payments were late, against 2,000 to 7,000. Its executors took 14.7 cores against 8.4 in the first pair. One machine with 13 validators had shown nothing (p99 111 to 126 ms against 115 to 122). With 120 validators under attack, its p99 through the library was 2,265 to 2,720 ms against 1,995 to 2,437.

## Seventh cluster

**Question.** Did the connector's queue or the third entry slow pacs.008 down? And are rotating pauses really slower? 5ddeba47 has the queue, and not the entry.

| case | d62e5c3a | 5ddeba47 | 2d18013f |
| --- | --- | --- | --- |
| pacs.008, p99 ms | 2,785; 2,228; 2,441 | 2,245†; 2,605; 6,783† | 5,636; 8,651; 9,765 |
| its 429s | 8,589; 3,995; 10,230 | 10,024; 6,103; 52,429 | 45,514; 23,309; 73,169 |
| pauses, round ms | 181†; 175† | | 226; 227 |
| pauses, p50 ms | 788†; 876† | | 1,142; 1,178 |

† marks a void run. In the last one of 5ddeba47, one machine did not finish its checks.

**Answer.** The loss through pacs.008 probably came after 5ddeba47, which points to the third entry, but two of that commit's three runs were void. The entry stays, because the bug that it fixes is a double payment. The queue did not lower the number of 429s here, although it had on one machine.
Rounds under pauses were longer in all three pairs. In 8c8cddd1 a paused validator therefore sent no [overdue repeats](bug-repeats-miss-every-inbound-window.md).

## Eighth cluster

**Question.** Does that change restore the rounds under pauses? A build with the mesh of d62e5c3a shows whether the mesh is the cause at all.

| build | round ms | p99 ms | worst 5 s, per s |
| --- | --- | --- | --- |
| d62e5c3a | 207†; 211; 204† | 3,277; 2,966; 3,457 | 20,213 |
| 8c8cddd1 with the mesh of d62e5c3a | 229†; 225†; 247† | 2,982; 3,752; 4,588 | 16,990 |
| 8c8cddd1 | 260†; 266†; 241 | 7,733; 7,209; 5,374 | 14,190 |

**Answer.** No, so the change was undone. The mesh explains about half of the loss, and the rest is not traced. Seven of the nine runs were void.

## Ninth cluster

**Question.** Which commits after the mesh's fix lengthen the rounds under pauses? One machine saturates first, so four commits run in turn, four times each.

**Answer. None does, and the question was wrong.** Rounds took 212 to 259 ms at 5ddeba47, 227 to 242 at 12017da4 and 222 to 265 at 2d18013f, against 166 to 201 at d62e5c3a.
But only d62e5c3a had been built with the release profile. We had built the later commits incrementally and without link-time optimization, to save time, and they took 20 to 40% more CPU time in every thread. **The sixth to the eighth cluster have the same fault.** Two reviews found it independently, from the CPU times of threads that no commit had touched.

## Tenth cluster

**Question.** What is left of both regressions when every program has the release profile? Does b26481e1, which sends fewer overdue repeats to silent peers, remove the rest under pauses?

The three programs ran in turn. No run was void, and no check found a wrong answer.

| case | d62e5c3a | 741b92e2 | with fewer overdue repeats |
| --- | --- | --- | --- |
| pauses, round ms | 141; 126; 127 | 162; 137; 135 | 137; 119; 127 |
| pauses, p99 ms | 1,106; 926; 2,408 | 1,909; 1,028; 1,155 | 1,663; 971; 913 |
| pacs.008, p99 ms | 1,417; 1,581; 2,703 | 8,716; 7,963; 8,585 | 5,046; 3,260; 2,441 |

**Answer.** Under pauses the mesh cost about 10%, and the change removes that. The build had caused the rest. Through pacs.008 the regression is real, and the mesh was the larger part of it, which we had not suspected. What remains is in the largest bank's upload, whose machine has 7% idle time.

## Eleventh cluster

**Question.** The router counts each of a payment's keys as 1 KB, so the third entry spreads the largest bank's bundles over 30 primaries. Does routing without the keys' weight, over 15 or 22 primaries, restore pacs.008?

| program | p99 ms | late payments | idle time of the largest bank's machine, % |
| --- | --- | --- | --- |
| d62e5c3a | 2,163; 2,867; 6,848; 4,489 | 4,761; 10,048; 34,201; 25,792 | 16; 18; 11; 10 |
| three entries, 30 primaries | 6,259; 2,490†; 4,588; 7,668 | 61,144; 8,569; 19,094; 52,715 | 8; 12; 11; 6 |
| 15 primaries | 2,769; 6,062; 7,668; 5,145 | 9,440; 12,032; 59,985; 30,366 | 18; 15; 7; 8 |
| 22 primaries | 8,192; 7,930; 7,668; 6,226 | 14,723; 13,674; 71,121; 39,989 | 14; 19; 8; 6 |

† One machine did not finish its checks.

**Answer.** No, so the routing stays. In every version, that bank's late payments follow [its machine's idle time](cost-of-the-third-entry.md#what-limits), and d62e5c3a falls behind too.

## Twelfth cluster

**Question.** What are the figures of the final code, three times each and beside release 0.7.0? Does any bank fall behind with lost disks, a key refresh or overload? Is the leak test at chance in a second long run, and how many transfers are late in five minutes of pauses?

The two programs ran alternately. Later commits change only refused copies and links, the discarding of slow clock readings, the archive and the audit. No check found a wrong answer.

| case | p50 ms | p99 ms | small banks' p99 ms | late | payload p99 ms | round ms | worst 5 s, per s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no faults, 0.7.0 | 237; 236; 224 | **7,832**†; **8,782**; 418 | 336; 320; 320 | 70,791; 73,886; 0 | **10,813**; **10,224**; 477 | 62; 62; 62 | 23,199 |
| the same, eac29701 | 215; 220; 214 | 412†; 442†; 350 | 414; 412; 326 | 0; 0; 0 | 426; 457; 354 | 64; 65; 63 | 28,561 |
| `random`, 0.7.0 | 752; 692; 704 | **8,061**; **8,290**; **7,471** | 1,327; 1,073; 1,163 | 73,138; 72,277; 64,366 | **9,634**; **9,962**; **9,830** | 145; 141; 139 | 21,706 |
| the same, eac29701 | 574; 615; 509 | **3,670**; **4,882**; 958 | 1,188; 1,049; 922 | 27,233; 65,084; 0 | **3,703**; **4,850**; 1,286 | 111; 127; 117 | 23,740 |
| `random`, pacs.008, 0.7.0 | 793; 773; 758 | **11,469**; **9,241**; **7,930** | 1,278; 1,139; 1,172 | 79,684; 70,730; 68,418 | **11,534**; **11,076**; **10,551** | 161; 151; 145 | **19,559** |
| the same, eac29701 | 780; 728; 643 | **12,255**; **12,059**; **9,372** | 1,229; 1,245; 1,032 | 78,018; 79,487; 63,798 | **12,190**; **11,993**; **9,241** | 153; 150; 119 | **19,798** |
| `random`, two phases, until reserved, 0.7.0 | 755; 717; 712 | **10,092**; **4,784**; **5,702** | 1,270; 1,122; 1,180 | 76,717; 56,429; 69,124 | **10,813**; **5,112**; **6,619** | 148; 141; 141 | 20,411 |
| the same, eac29701 | 715; 605; 654 | **6,160**; **2,441**; **6,881** | 1,212; 1,008; 1,012 | 68,927; 6,388; 76,204 | **6,193**; **3,113**; **6,881** | 137; 121; 130 | 21,658 |
| `rotate` by pauses, 0.7.0 | 948; 721; 725 | 1,851; 1,532; 1,786 | 1,393; 1,556; 1,589 | 2,569; 0; 1,271 | **3,195**; 1,745; 1,827 | 196; 177; 172 | 20,632 |
| the same, eac29701 | 536; 509; 473 | 1,409†; 1,081†; 987 | 1,090; 1,057; 999 | 267; 0; 0 | 1,556; 1,114; 1,065 | 135; 133; 121 | 26,529 |
| `random`, three power losses and three wipes, 20 s, 0.7.0 | 438 | 1,606† | 1,319 | 4,065 | 1,999 | 99 | 25,171 |
| the same, eac29701 | 359 | 1,020 | 913 | 0 | 1,589 | 92 | 27,842 |
| `random`, a key refresh, 20 s, 0.7.0 | 785 | **14,025** | 1,638 | 155,515 | **19,923** | 152 | **19,918** |
| the same, eac29701 | 539 | 1,851 | 1,172 | 3,288 | 1,909 | 112 | 26,161 |

Two-phase payments were final with a p99 of 11,116; 6,025; 7,352 ms before, and 6,758; 3,891; 8,544 after. At an offered 120,000/s, the worst 5 s settled 51,718†/s before and 50,628/s after.

The largest bank's machine was saturated, so we then sorted each site's machines by 4 s of `gzip` on all cores. We had taken that machine for a slow one, but it was only 4% below the median, and the fastest 29% above. That favors the system. 0.7.0 ran once there.

| case | p50 ms | p99 ms | small banks' p99 ms | late | payload p99 ms | round ms | worst 5 s, per s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no faults, 0.7.0 | 227 | 381 | 340 | 0 | 393 | 64 | 28,535 |
| the same, eac29701 | 218; 211; 219 | 360; 328; 346 | 350; 342; 377 | 0; 0; 0 | 371; 336; 352 | 65; 64; 66 | 28,399 |
| `random`, 0.7.0 | 556 | 1,180 | 1,057 | 0 | 1,458 | 134 | 26,938 |
| the same, eac29701 | 464; 460; 525 | 1,004; 844; 1,016 | 1,130; 905; 1,106 | 0; 0; 0 | 1,090; 1,016; 1,278 | 103; 105; 125 | 26,475 |
| `random`, pacs.008, 0.7.0 | 685 | 1,401 | 1,294 | 162 | 1,802 | 134 | 26,150 |
| the same, eac29701 | 539; 571; 516 | 1,081; 1,270; 1,147 | 1,204; 1,036; 971 | 4; 61; 0 | 1,835; 1,786; 1,417 | 113; 123; 110 | 26,088 |

**Answer. No latency target holds in all runs, and a bank still falls behind.**

| case | target p99 | result |
| --- | --- | --- |
| no faults | 210 ms | 350 to 442 ms. 0.7.0 let the largest bank collapse in two of three runs, and the final code in none |
| `random` | 420 ms | On its first machine the largest bank had a p99 of up to 5.6 s, but got every receipt, where 0.7.0 left up to 27,000 unanswered. On a fast one the p99 is 0.8 to 1.0 s |
| pacs.008 | within 15% of the library | 8, 51 and 13% above it on sorted machines. **On the first machine it is no better than 0.7.0:** the p99 was higher in all three pairs |
| two phases | 1,000 ms | 2.1 s at best |
| pauses | 1,000 ms | 1.0 to 1.4 s, against 1.5 to 1.9 |
| lost disks, a key refresh | nobody falls behind | Nobody did by over 3.1 s, in single runs |

Both runs of five minutes on unchosen machines lack the result of the largest bank's machine, which also replays the ledger. It left no error, and our script ended each process 1 s after its `--linger`, so that is the likely cause. What that bank's own transfers took is unknown.
Under pauses the largest creditor got only a part of its payloads: 2.65 million were undelivered at the end, and the oldest had waited 225 s. Its machine had 14% idle and 29% steal time. Runs of 10 s had shown nothing, and we did not trace it.
We repeated `traffic` on the sorted machines: 108 of 9.9 million were late, with a p99 of 1,090 ms. [The leak test](../docs/performance.md#the-leak-test) was at chance against the lowest tag in both runs, so the fourth cluster's p = 0.044 did not repeat.
**Against the proposer that won, one detector beat chance in the second run**, by 3 points. Lateness explains that without a leak, but we ran no control for it.

The whole cluster took about 460 core-hours.
