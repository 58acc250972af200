# Release 0.3.0 on separate machines

`docs/performance.md` has the method. This entry has the targets, the runs, and what went wrong. Each row is one run.

## 3bceeca against the targets

| target | reached |
| --- | --- |
| three runs of 3 minutes above 20,000/s and under 2 s, with no late transfer | met for honest members, with a maximum of 1,991 ms. The flooding bank had 9, 0 and 2 |
| the same promises under every attack | **missed in one of two runs of rotating pauses:** below |
| every creditor's p99 under 1.2 s | **missed:** 1.34 s under `random` and 1.39 s under `rotate`, where the receipts alone have 1.07 and 1.16 |
| a committee change, no gap over 2 s and nobody left out | met, 1,013 ms |
| 1,000,000/s without faults | **missed:** 125,000/s was the highest rate run. d66d833's receipts passed at 200,000/s with five machines of 8 cores, where the largest creditor's tunnel is full |
| 500,000/s under attack | **missed:** 75,000/s, now with payloads. `large-banks.md` has the redesign that reached 150,000/s, and why it was reverted |
| MTU 1500 with 1% loss, p99 under 2 s | **missed:** 11.7 s and 1.6 s in two runs: `large-banks.md` |
| the leak test over 2,000 rounds | **not in one valid run:** 1,304 rounds, and 1,757 in a void one (p = 0.04 against the proposer, 0.23 against the lowest tag) |
| 240 validators; 2 cores; pacs.008; bursts and overload; the other strategies and floods | not run on this commit: the budget was spent |

| case | p50 ms | p99 ms | late | worst 5 s, per s | payload p99 ms | worst creditor |
| --- | --- | --- | --- | --- | --- | --- |
| warm-up at 75,000/s | 1,113 | **2,638** | 74,445 | 61,118 | **3,080** | **5,374** |
| `size-leak` control | 674 | 1,499 | 370 | 24,667 | 1,704 | **3,277** |
| `timing-leak` control | 760 | 1,319 | 0 | 25,216 | 1,409 | 1,499 |
| 2940c5d, pauses, between the two published runs | 951 | 1,671 | 37 | 24,710 | 1,720 | **2,056** |
| other machines, warm-up at 50,000/s | 834 | 1,663 | 866 | 42,236 | **2,294** | **4,358** |

Two runs were void, because I gave the machines 4 s to generate three minutes of load. In one under `rotate`, the two largest banks' machines missed the start, so 12 honest validators were impaired: the other banks had a p99 of 1,434 ms and 17,308/s.
The first under `alternate` started on a few machines only. The MTU of 1,500 was set on the interfaces of running machines.

**Rotating pauses.** 3bceeca made 4.5 and 4.7 rounds a second, and 2940c5d 5.1 on the same machines and 5.1 to 6.3 on earlier ones. Both runs of 3bceeca were slow in their first seconds, where the largest bank's log shows no routing fault:
its first bundles were certified after 1.5 s. The failing run had a machine with 52% steal time, which does not make it void. A regression is not excluded. One candidate is that a gateway's full queue now refuses until
the frame thread's poll returns, which a paused validator stretches: the largest bank had 60 refusals, against 22. On one machine with 48 validators the two commits ran alternately, with p99 of 2.6-8.9 s and 3.5-9.8 s, but the host was
contended, so that shows nothing.

**Power loss.** The test [below](#power-loss) was repeated on 3bceeca with five losses in 68 s. All 40,300 receipts and payloads were then read back through each of the six validators, and none matched altered payloads.

**Machine time.** About 1,348 core-hours in all. The last 373 were: 87 for experiments, 35 for a commit that failed the settling flood, 250 for 3bceeca, and 1 for the power losses. About 80 of them were lost to the void runs and to a missing build.

# Earlier commits

## Targets

| target | reached | bottleneck |
| --- | --- | --- |
| p99 under 2 s and 20,000/s under `random`, `rotate` and pauses, on 4 cores and on 2 | met | on 2 cores without reserve: below |
| under attack, 350 / 600 ms | **missed:** 566 / 1,090, the medians of three under `random` | rounds of 118 ms, of which Byzantine proposers waste 30%: `shorter-rounds.md` |
| no faults, p99 250 ms | **missed:** 500, and 0.2.0 has 425 | 4.5 rounds of 67 ms. The excess over 0.2.0 is in `batching` (p99 270 ms, where cad7327 had 178 without bank 0), and was not traced |
| 0.3 cores, 90 Mbit/s | **missed:** 0.62 and 119, from 0.48 and 155 | `validator-cpu.md`; 0.2.0 used its AVX-512 kernels |
| frame thread, 10 and 15 ms a round | **missed:** 22 and 35 | packets and two certificates a round |
| no late transfer in 3 minutes | met for honest members under `random` and `rotate`. The flooding bank had 11 and 1 | |
| every creditor's p99 under 1.2 s | met under `rotate`; **missed** under `random`, 1.32 s | a payload that a Byzantine gateway withholds is fetched from chunks. Single late payloads were not traced |
| 1,000,000/s without faults | **missed:** 100,000/s; receipts alone 200,000/s with five machines of 8 cores | the largest banks' machines and tunnels |
| 500,000/s under attack | **missed:** receipts at 75,000/s, with payloads at 2.3 s. 0.2.0's receipts had passed at 100,000/s | the authors' limit: below |
| 240 validators, p99 under 1.5 s | met, 1,450 ms | |
| a committee change, no gap over 2 s and nobody left out | met, 1,730 ms | |
| MTU 1500 with 1% loss, p99 under 2 s | **missed:** 8.7 s, and 1.2 s without the loss | the rounds keep their pace (7.0/s), but large banks wait in `batching`. TCP's window under loss probably limits each gateway connection; no redesign was tried |

## The commits of the tables

| commit | runs |
| --- | --- |
| 83439dc | three minutes under `random` and `alternate`; no faults; the floods but that with rate limits; the leak controls; and the other short runs on 4 cores |
| ad56559 | three minutes under `rotate`; the leak test; 2 cores; 240 validators; higher rates but pacs.008 at 20,000/s; `equivocated-batches`, `selective-acks`, the flood with rate limits, and the worst run under pauses |
| b61f1f7 | MTU 1500, the power losses and the loss of 43 holders |

Between them lie three fixes for cases that these loads should not reach: skipped batches after a key change, hedges with fewer than five standbys, and shares after a stall of hundreds of rounds.
The check of block 1's timestamp and the validator's exit came after all of these runs.

## The tables that were published for them

### Three minutes

| case | p50 ms | p99 ms | late | worst 5 s, per s | payload p99 ms | worst creditor |
| --- | --- | --- | --- | --- | --- | --- |
| `random` | 560 | 1,008 | 0 | 25,947 | 1,262 | 1,319 |
| `rotate` | 584 | 1,020 | 0 | 25,908 | 1,057 | 1,073 |
| `alternate`, with a committee change | 469 | 1,012 | 9,382 | 20,066 | 1,360 | **2,163** |

The change replaced a validator and left none out. No receipt arrived for 1.7 s at its handover, and all late transfers were scheduled within three seconds of it.

### Shorter runs, 8 to 20 s

| case | p50 ms | p99 ms | late | worst 5 s, per s | payload p99 ms | worst creditor |
| --- | --- | --- | --- | --- | --- | --- |
| no faults, the worst p99 of three | 310 | 504 | 0 | 28,107 | 510 | 573 |
| `random`, the worse of two | 598 | 1,245 | 0 | 26,414 | 1,434 | 1,548 |
| `rotate` by pauses, the worst p99 of three | 934 | 1,573 | 842 | 25,296 | 1,614 | 1,843 |
| `rotate`, new victims each second | 648 | 1,139 | 0 | 26,611 | 1,532 | 1,638 |
| `random`, a needed machine at half its CPU time | 564 | 1,024 | 0 | 26,519 | 1,262 | 1,425 |
| `early-quorum`, the schedule `fast-random` | 667 | 1,147 | 0 | 26,479 | 1,294 | 1,335 |
| `equivocated-batches`, `random` | 545 | 1,114 | 0 | 26,274 | 1,286 | 1,376 |
| `selective-acks`, `random` | 512 | 1,032 | 0 | 26,850 | 1,057 | 1,229 |
| `slow-gateway`, `random` | 515 | 926 | 0 | 26,746 | 954 | 1,057 |
| `withdrawn-copies`, `random` | 577 | 1,163 | 0 | 24,238 | 1,196 | 1,466 |
| no faults, the two largest banks' validators killed | 310 | 500 | 0 | 28,239 | 504 | 594 |
| no faults, one bank at ten times its rate | 316 | 541 | 0 | 29,979 | 532 | 565 |
| 240 validators, 66 Byzantine, 20 silenced | 846 | 1,450 | 439 | 25,793 | **2,048** | **2,490** |
| `random`, MTU 1500 | 664 | 1,229 | 90 | 26,655 | 1,835 | **2,343** |
| the same, with 1% loss | 910 | **8,651** | 86,202 | 21,206 | **8,651** | **9,634** |

With `split`, `random`, and 33 banks that flood:

| case | p50 ms | p99 ms | late | worst 5 s, per s | payload p99 ms | worst creditor |
| --- | --- | --- | --- | --- | --- | --- |
| junk | 599 | 1,090 | 0 | 23,027 | 1,155 | 1,212 |
| retries | 542 | 975 | 0 | 25,490 | 1,090 | 1,122 |
| reads | 523 | 934 | 0 | 26,120 | 1,016 | 1,114 |
| settling transfers, with rate limits | 528 | 1,028 | 0 | 24,085 | 1,114 | 1,311 |
| the same, with 5 s of history instead | 740 | 1,335 | 49 | 24,874 | 1,540 | 1,614 |
| the same, with neither | 846 | **2,146** | 5,139 | 22,579 | **2,425** | **2,998** |

Under an overload of 5.9 GB/s for 3 s, clients refused 43% of all transfers before signing them. p99 was normal again from 2 s after its end.

On machines of **2 cores** the largest banks have no reserve. In the warm-up run, and on one earlier draw of machines, the largest debtor fell seconds behind. Give such a bank's client cores of its own.

| case | p50 ms | p99 ms | late | worst 5 s, per s | payload p99 ms | worst creditor |
| --- | --- | --- | --- | --- | --- | --- |
| no faults | 356 | 1,008 | 0 | 27,651 | 963 | 1,024 |
| `random` | 713 | 1,278 | 10 | 24,584 | **2,163** | **2,376** |
| `rotate` | 642 | 1,229 | 0 | 26,406 | 1,294 | 1,556 |
| `rotate` by pauses | 916 | 1,401 | 233 | 24,665 | 1,483 | **3,015** |

### Where the time goes

| [stage](../docs/internals/bench.md#stages), mean / p99 ms | no faults | `random`, 3 minutes |
| --- | --- | --- |
| admission | 2 / 6 | 2 / 6 |
| batching | 91 / 270 | 163 / 549 |
| availability | 77 / 112 | 144 / 408 |
| inclusion | 48 / 73 | 74 / 272 |
| election | 40 / 53 | 43 / 104 |
| notarization | 28 / 41 | 57 / 223 |
| certification | 25 / 36 | 51 / 209 |
| receipt | 5 / 18 | 46 / 436 |

The median validator takes 0.62 cores and 119 Mbit/s without faults, and 0.61 cores and 164 Mbit/s under `random`. Its frame thread takes 22 and 34 ms a round.

### Higher rates, 8 to 10 s

In rows marked †, the four largest debtors and the largest creditor have 8 cores.

| case | p50 ms | p99 ms | late | worst 5 s, per s | payload p99 ms | worst creditor |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000/s, no faults | 349 | 647 | 0 | 92,758 | 684 | 1,057 |
| 150,000/s, no faults | 369 | **3,424** | 256,878 | 122,263 | **7,340** | **7,799** |
| 200,000/s, no faults † | 397 | 1,221 | 494 | 184,624 | **8,651** | **8,978** |
| 300,000/s, no faults † | 719 | **4,080** | 706,240 | 211,178 | **9,568** | **9,830** |
| 75,000/s, `random` | 748 | 1,466 | 1,065 | 64,243 | **2,343** | **2,441** |
| 100,000/s, `random` † | 1,110 | **5,308** | 233,238 | 74,333 | **5,374** | **6,095** |
| pacs.008, 20,000/s, `random` | 612 | 1,012 | 0 | 17,738 | 1,524 | 1,581 |
| pacs.008, 37,500/s, `random` † | 601 | 1,147 | 0 | 33,417 | **2,949** | **3,015** |

Without faults the largest banks' machines set the limit: the creditor's received at most 250 MB/s, and the small banks' p99 was 0.8 s at 300,000/s. Under attack the [authors' limit](../docs/internals/admission.md) refuses bundles first.

### The leak test

Each machine captures its own traffic at 5,000 transfers/s, under `mixed`. The [observer](../docs/internals/attacks.md#the-leak-test) names 10 suspects a round.

| case | scored against | rounds | found | chance | beats chance |
| --- | --- | --- | --- | --- | --- |
| `rotate` | the honest proposer | 1,880 | 13.7% | 13.2% | no (p = 0.28) |
| the same run | the lowest honest tag | 2,359 | 15.4% | 13.7% | no, at the test's level of 0.001 (p = 0.009) |
| `size-leak` control, `random` | the honest proposer | 105 | 51% | 12.6% | yes |
| `timing-leak` control, `random` | the honest proposer | 83 | 47% | 12.9% | yes |

The second row does not exclude a leak of about two points.

## Against 0.2.0, and the other runs on 4 cores

| case | p50 ms | p99 ms | late | worst 5 s, per s | payload p99 ms | worst creditor |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2.0, `random` | 687 | 1,240 | 167 | 25,015 | 1,630 | 1,884 |
| ad56559, `random`, next on the same machines | 566 | 1,090 | 0 | 26,191 | 1,262 | 1,376 |
| 0.2.0, no faults | 295 | 425 | 0 | 28,172 | 510 | 578 |
| 83439dc, no faults | 316 | 494 | 0 | 28,020 | 498 | 557 |
| the same | 306 | 500 | 0 | 28,264 | 502 | 590 |
| 83439dc, pauses | 920 | 1,565 | 182 | 24,225 | 1,614 | 1,679 |
| the same | 754 | 1,278 | 349 | 22,810 | 1,311 | 1,483 |
| bd3ebb2, `random`, a needed machine 50 ms away | 603 | 1,028 | 0 | 25,735 | 1,311 | 1,417 |
| bd3ebb2, `fair-rate-flood` | 563 | 946 | 0 | 26,741 | 995 | 1,081 |
| bd3ebb2, `fast-random` | 701 | 1,491 | 0 | 25,012 | 1,556 | 1,794 |
| bd3ebb2, pacs.008 at 30,000/s, `random` | 659 | **3,473** | 29,611 | 25,482 | **3,506** | **3,736** |
| 83439dc, settling flood with rate limits | 584 | 1,155 | 260 | 26,175 | **10,355** | **12,517** |
| ad56559, 120,000/s, `random` | 1,055 | **5,833** | 262,349 | 74,222 | **5,866** | **5,996** |
| ad56559, 200,000/s, `random`, five large machines | 2,054 | **7,799** | 812,794 | 95,353 | **7,799** | **7,930** |
| ad56559, 500,000/s, no faults, no readers, five large machines | 2,251 | **7,373** | 2,106,307 | 255,260 |  |  |
| bd3ebb2, 250,000/s, no faults | 405 | **7,897** | 517,115 | 182,446 | **8,782** | **9,110** |

0.2.0's rows count all members. The late payloads under rate limits were the flooding banks' own payments, which the delivery figures then still counted.
The warm-up runs at 60,000/s were void, because machines missed the start. Two runs never started, because their start time had passed, and were repeated.
The ledger's replay outlasted `--linger` in the read flood, the size control and several runs at high rates, so those lack that check. A few validators lagged at the end of the runs above 30,000/s and of the unlimited settling flood.

## Two cores: a cliff at the largest bank

The first runs of the new design failed on 2 cores, where 0.2.0 passed on the same machines. Machine 0 runs a validator (0.55 cores), the client (0.33) and the tunnels, and its host took 20% as steal. Once the client falls behind, its memory grows, and first touches of pages cost a seventh of the machine.

| case | p50 ms | p99 ms | late | worst 5 s, per s | payload p99 ms | worst creditor |
| --- | --- | --- | --- | --- | --- | --- |
| cad7327, `random` | 1,006 | **5,014** | 74,902 | 21,269 | **5,014** | **5,177** |
| 12be9af, `random` | 987 | **9,503** | 114,944 | **19,573** | **9,568** | **9,765** |
| 0.2.0, the same machines | 836 | 1,551 | 881 | 26,038 | **2,343** | **2,556** |
| 12be9af, other machines, with a profiler | 1,224 | **3,490** | 78,439 | 20,629 | **8,356** | **8,782** |
| there, the client at niceness -10: **kept** | 840 | 1,647 | 103 | 24,950 | **2,720** | **2,933** |
| the client at real-time priority | 847 | 1,655 | 423 | 25,063 | **2,114** | **2,261** |
| the validator without raised priorities | 997 | 1,745 | 863 | 23,784 | **2,064** | **2,163** |
| a tick of 45 ms | 749 | 1,638 | 342 | 26,433 | **2,196** | **2,556** |
| bd3ebb2, other machines, without a warm-up | 1,225 | **11,928** | 186,594 | **19,249** | **11,862** | **11,993** |
| the same, later | 879 | **6,357** | 129,424 | 23,887 | **6,324** | **6,488** |
| the same, no faults | 378 | **4,555** | 64,318 | 24,576 | **4,456** | **4,555** |
| the same, pauses | 1,148 | 1,827 | 1,413 | 22,101 | 1,917 | 1,966 |
| bd3ebb2, other machines | 797 | 1,450 | 41 | 25,449 | **2,146** | **2,310** |
| there, with three requests for a copy: **kept** for large banks | 777 | 1,344 | 0 | 25,773 | **2,032** | **2,130** |
| the same again | 746 | 1,352 | 0 | 25,338 | **2,163** | **2,294** |
| and summaries a third as often | 771 | 1,475 | 0 | 25,717 | **2,540** | **2,703** |
| and slower repeats, ACKs and batch syncs | 746 | 1,360 | 0 | 25,039 | **2,900** | **3,097** |
| and a tick of 40 ms | 740 | 1,409 | 0 | 25,897 | 1,892 | 1,999 |
| 0.2.0 there | 775 | 1,325 | 20 | 25,560 | **2,146** | **2,310** |
| ad56559, the warm-up of the published runs | 851 | **3,621** | 75,487 | 21,133 | **6,259** | **6,980** |

Later runs on a machine are faster, because their memory has been touched, so the gain of the priorities is overstated. Bank 0 copied 30% of its bundles under `random`, where 0.2.0 copied 2%: a standby that returns from a cut-off
lacks batches, and asks twice. Three different standbys left machine 0 idle for 0.17 to 0.28 cores, against 0.12 before and 0.47 under 0.2.0. For small banks that rule broke the test of an unresponsive gateway (2,020 ms), so they keep two requests.
No timer mattered. **The final code has not run on the draw that failed**, and a slower machine 0 would probably fail again.

## The rate under attack

At 100,000/s, 6,782 refusals and 5,171 hedges met 11,827 bundles, and bank 0 uploaded 142 MB/s for 55. No machine that we looked at was saturated. The least limit gives 87 honest authors 261,000 weight a second, and the load with its
hedges needs about 310,000. The limit probably stays at that floor, because a batch takes about 10 configured rounds under attack and the limit falls from 12. `large-banks.md` confirms that.

## Found by the last checks

- The audit of a governance test failed with "a new batch was skipped". Behind it was a divergence: a batch with an unauthorized bundle counted as complete once a repeat of it was skipped. After a key change, a restarted validator would have executed
  the next repeat and the others would not. No release had it. Random chains now compare the skips with full execution.
- One seed failed in the first sweep, which its timeout ended before it printed a count: `long-stalls.md`.
- A sweep of 83,240 fresh seeds on b61f1f7 had nine failures. Six showed that a Byzantine proposer could backdate block 1 (`clock-steps.md`), and three a fault of the checker (`restart-rules.md`).
  After both fixes, 30,180 other fresh seeds passed on f41111f. Some more were still running at the time limit; the slow ones that we replayed are stalls of about 14,000 rounds. The 100,000 that were planned have not passed on one commit.
- A validator died by a signal once in a test, after it had logged a disk error. It now exits without the C libraries' exit handlers. That cause is inferred, not reproduced.

## Power loss

Six validators from a key ceremony, each on its own machine, lost power together five times in 64 s, with their unsynced writes. Four times their mirrors were deleted too, as by a reboot. Three banks submitted files of 2 KB
payloads from a seventh machine throughout, and got 217,500 receipts and no other outcome. Through its own validator the creditor then read every one at its position, once, with its payload. The same comparison with altered
payloads failed for all. Reads that were pinned to the other five validators had reached 61,000 to 103,000 payloads when their 90 s ended, and were not compared.

## Machine time

These runs took about 975 core-hours of separate machines: about 400 for rounds and two cores, 190 for floods and reads, and 385 for the final checks. About 100 of them were lost to the two runs that never started.

## The loss of 43 holders

On one machine, with 120 real processes at b61f1f7: `pelham-bench run --validators 120 --rate 2000 --duration 10 --non-holders 67-119 --deleted-holders 0-32 --silenced-holders 33-42`.
Exactly 67 validators held chunks, and 43 of them were lost. All 20,000 payloads were read back.

## Loss and floods at 3bceeca

With `random`, an MTU of 1,500 and 1% loss, two runs had a p99 of 1.6 and 11.7 s. Three runs of three minutes under cut-offs, one with a committee change, had no late receipt.

With `split`, `random`, and 33 banks that flood. These runs predate the [default limit](../docs/internals/admission.md#the-default-limit):

| case | p50 ms | p99 ms | late | worst 5 s, per s | payload p99 ms | worst creditor |
| --- | --- | --- | --- | --- | --- | --- |
| junk | 652 | 1,090 | 0 | 24,345 | 1,139 | 1,188 |
| settling transfers, after 5 s of history | 792 | 1,327 | 109 | 25,142 | 1,401 | 1,442 |
| the same, with neither history nor rate limits | 798 | 1,647 | 608 | 24,411 | 1,794 | 1,942 |

On machines of 2 cores the largest banks have no reserve, and have fallen seconds behind. Give such a bank's client cores of its own.
