# Where the time goes on 120 machines

`pelham-bench report --phases` [measures](../docs/internals/bench.md#phases) every row but the limit. Times are in ms, and steps are means over the last 10 s of one run.
The machines are virtual, with 4 cores, in three sites 30 ms apart. The load is 30,000 transfers/s of 2 KB with random IDs, and all creditors read.
The attack has 33 validators under `mixed`, and cuts off 10 new ones every 150 ms. At 300,000/s the largest banks are split, and there are no faults.

## Before the zero-filled vote log

Commit f6776149 at an MTU of 60,000. The first two runs are *void*, because one machine had 60% steal time. The third settled 286,000/s, and its payloads fell behind.

| | no faults | attack | 300,000/s |
| --- | --- | --- | --- |
| **measured** p50 / p99; round | 352 / 549; 87 | 837 / 1,344; 160 | 744 / 2,458; 131 |
| **the limit** | 130 / 149; 38 | 138 / 259; 38 | 150 / 175; 51 |
| **a transfer: the typical one / the slowest 1%** | | | |
| admission | 2 / 6 | 3 / 32 | 3 / 7 |
| batching | 100 / 271 | 201 / 830 | 269 / 1,505 |
| availability | 87 / 111 | 272 / 269 | 174 / 207 |
| inclusion | 47 / 55 | 42 / 99 | 26 / 7 |
| election | 48 / 50 | 60 / 60 | 67 / 28 |
| notarization | 37 / 38 | 94 / 92 | 45 / 56 |
| certification | 27 / 27 | 97 / 92 | 115 / 82 |
| receipt | 6 / 21 | 75 / 72 | 26 / 284 |
| mean of batching: upload + queue + broadcast | 38 + 49 + 23 | 86 + 94 + 36 | 100 + 75 + 156 |
| **a round, from the first entry: half / 90% / q-th / last** | | | |
| entry | 4 / 17 / 5 / 87 | 9 / 105 / 97 / 147 | 7 / 69 / 13 / 259 |
| proposal | 19 / 42 / 21 / 122 | 16 / 104 / 124 / 176 | 17 / 88 / 29 / 348 |
| vote | 68 / 92 / 73 / 155 | 79 / 140 / 142 / 224 | 94 / 134 / 112 / 229 |
| vote_quorum | 90 / 102 / 91 / 181 | 163 / 173 / 159 / 244 | 134 / 156 / 141 / 293 |
| execution | 72 / 111 / 77 / 502 | 94 / 294 / 256 / 1,050 | 307 / 4,217 / 508 / 14,532 |
| header_share | 107 / 132 / 109 / 251 | 185 / 284 / 281 / 373 | 220 / 292 / 232 / 603 |
| certificate | 134 / 156 / 136 / 357 | 344 / 481 / 474 / 659 | 289 / 436 / 306 / 998 |
| **a batch, from its send: the same** | | | |
| arrival | 23 / 35 / 24 / 127 | 26 / 168 / 127 / 562 | 56 / 213 / 65 / 3,007 |
| ack | 52 / 102 / 58 / 382 | 74 / 278 / 262 / 643 | 123 / 389 / 177 / 2,985 |
| ready | 91 / 117 / 94 / 239 | 226 / 339 / 329 / 536 | 220 / 432 / 232 / 1,994 |
| proposal | 132 / 159 / 156 / 270 | 287 / 381 / 459 / 660 | 279 / 447 / 321 / 2,938 |
| finalization | 252 / 269 / 253 / 566 | 661 / 813 / 802 / 1,332 | 491 / 3,391 / 513 / 12,797 |
| **the frame thread of the first 90%, share of a round** | | | |
| computing / sending / disk / run queue | 20% / 6% / 9% / 1% | 22% / 7% / 9% / 1% | 37% / 14% / 10% / 1% |
| waiting for ACKs / proposals / votes | 7% / 38% / 19% | 1% / 20% / 39% | 1% / 22% / 15% |
| **machines: busy / steal** | | | |
| the median | 31% / 14% | 37% / 8% | 74% / 5% |
| the 90th percentile | 30% / 38% | 30% / 46% | 57% / 31% |
| **the last tenth: delay from the median; causes of 10% or more** | | | |
| of the first q voters | 4; more work 31%, disk 27%, steal 17%, waiting 16% | 48; silenced 48%, disk 40% | 14; more work 36%, disk 35%, waiting 12% |
| of all voters | 42; disk 87% | 87; silenced 65%, disk 25% | 64; disk 39%, more work 36%, steal 18% |
| with the certificate | 81; disk 52%, steal 44% | 192; silenced 83% | 316; steal 75%, waiting 12%, more work 10% |

The q-th time omits rounds in which fewer than 77 honest validators took the step, and can therefore be below the others. Under attack, 90% of the 87 honest validators includes two silenced ones.

## How the limit is counted

It is the limit of this protocol's five all-to-all steps on the best of these machines, with no timer and no slow machine. It is computed, not measured.

| part | ms | source |
| --- | --- | --- |
| a one-way trip | 15 | a site has 40 validators, so every quorum of 77 spans two |
| a step's work | 4 | an fsync of 0.6 on machines without steal time, a vote's burst of 1.9, and about 1.5 of [cryptography](cost-model.md) |
| a round | 38 | two steps of 19. The default tick makes it at least 50 |
| a transfer | 111, plus 0 to 38 | a trip to the gateway, five steps and 1 for the receipt, plus the wait for the next batch |
| the attack | 0 at p50, and 3 rounds at p99 | a Byzantine validator has the lowest tag in 30% of the rounds, and can waste them. A silenced gateway is not counted |
| 300,000/s | 13 more for each round and batch | 172 bytes a transfer take a quarter of a link of 205 MB/s. Execution, at 0.8 µs a transfer, overlaps with the votes |

The links would carry [850,000/s](throughput-ceilings.md#roofline). A run at 450,000/s settled 238,000/s.

## What the first table shows

- **Without faults, machines mostly wait**, and longest for proposals. The collection ends 15 ms after the 87th proposal, or at a gap, and a tenth of the proposals leave over 23 ms after the median.
- **Over half of the batches miss the next block.** They need 110 ACKs with the votes, and on average 106 of those sent in time had them. The others wait a round for READYs.
- **The tail is the disk of the machines with steal time.** A median fsync took 0.6 to 1.0 ms on machines without steal time, and up to 12 ms on those with over 40%. Processor speed explained under a tenth of any tail.
- **Under attack that tail sets the round.** Every step needs all 77 reachable honest validators, and the slowest spent 60 to 200 ms a round in the vote log's syncs. So a step mostly ended only when the attacker's next move released ten others:
  of 30 consecutive rounds, 28 had a move 102 to 134 ms after their start. The 77th header share left about 100 ms after the median one, and a certificate took a second move.
- **Rejoining is fast.** A released validator entered the round after 5 ms and voted after 27 (medians).
- **At 300,000/s machines are busy.** The median one is 21% idle, executors wait for a core for a quarter of the time, and a tenth of the validators execute over 4 s late. That delays the certificate and the payloads.

We had guessed that `batching`, the longest stage, hid a wait of its own. It is the client's bundle interval, two trips and half a round, so it shrinks only with the round.
The disk led to [the zero-filled vote log](zero-filled-vote-log.md).

The trace costs about 2% of the frame thread's time in a profile of 40 validators, mostly for three reads of its CPU clock in each poll.

## The final code

Commit e25759ed at an MTU of 1,500, on other machines with less steal time, so the two tables do not measure a change. Each column is the run with the middle p50 of three, and none of those is void. No higher rate ran.
The other two runs had a p50 / p99 of 249 / 420 (void) and 267 / 447 without faults, 650 / 1,196 and 627 / 1,229 under attack, and 731 / 1,974 and 793 / 1,712 (void) under pauses.

| | no faults | attack | rotating pauses |
| --- | --- | --- | --- |
| **measured** p50 / p99; round | 262 / 434; 73 | 634 / 1,188; 139 | 786 / 1,917; 175 |
| **the limit** | 130 / 149; 38 | 138 / 259; 38 | 138 / 259; 38 |
| **a transfer: the typical one / the slowest 1%** | | | |
| admission | 2 / 4 | 4 / 12 | 2 / 359 |
| batching | 92 / 270 | 190 / 691 | 362 / 1,384 |
| availability | 62 / 65 | 157 / 165 | 132 / 20 |
| inclusion | 6 / 23 | 30 / 40 | 25 / 2 |
| election | 42 / 42 | 42 / 45 | 43 / 7 |
| notarization | 30 / 30 | 86 / 68 | 87 / 10 |
| certification | 24 / 23 | 75 / 38 | 99 / 223 |
| receipt | 5 / 8 | 49 / 204 | 21 / 6 |
| mean of batching: upload + queue + broadcast | 34 + 40 + 19 | 79 + 72 + 52 | 86 + 87 + 643 |
| **a round, from the first entry: half / 90% / q-th / last** | | | |
| entry | 3 / 8 / 4 / 63 | 9 / 55 / 50 / 106 | 13 / 30 / 50 / 228 |
| proposal | 16 / 23 / 17 / 88 | 12 / 59 / 103 / 126 | 16 / 29 / 299 / 357 |
| vote | 56 / 71 / 59 / 107 | 62 / 105 / 122 / 149 | 69 / 98 / 165 / 258 |
| vote_quorum | 76 / 80 / 77 / 132 | 120 / 127 / 157 / 162 | 180 / 186 / - / 198 |
| execution | 58 / 77 / 61 / 268 | 70 / 252 / 226 / 802 | 75 / 6,258 / 6,213 / 6,731 |
| header_share | 90 / 98 / 90 / 176 | 153 / 216 / 217 / 281 | 192 / 230 / 307 / 534 |
| certificate | 113 / 120 / 114 / 230 | 267 / 375 / 355 / 541 | 396 / 542 / 476 / 2,570 |
| **a batch, from its send: the same** | | | |
| arrival | 21 / 26 / 22 / 97 | 28 / 180 / 102 / 570 | 31 / 124 / 934 / 1,525 |
| ack | 41 / 60 / 44 / 230 | 65 / 207 / 207 / 472 | 72 / 211 / 1,780 / 2,278 |
| ready | 74 / 82 / 75 / 173 | 162 / 246 / 228 / 435 | 219 / 250 / 960 / 1,005 |
| proposal | 82 / 99 / 90 / 157 | 187 / 249 / 379 / 445 | 276 / 292 / 1,439 / 828 |
| finalization | 188 / 193 / 189 / 327 | 449 / 564 / 556 / 1,001 | 641 / 6,293 / 6,248 / 6,768 |
| **the frame thread of the first 90%, share of a round** | | | |
| computing / sending / disk / run queue | 19% / 6% / 3% / 0% | 19% / 8% / 3% / 1% | 15% / 7% / 3% / 1% |
| waiting for ACKs / proposals / votes | 10% / 40% / 20% | 2% / 20% / 47% | 1% / 18% / 56% |
| **machines: busy / steal** | | | |
| the median | 36% / 4% | 36% / 3% | 31% / 0% |
| the 90th percentile | 35% / 27% | 30% / 36% | 26% / 43% |
| **the last tenth: delay from the median; causes of 10% or more** | | | |
| of the first q voters | 2; waiting 35%, more work 25%, slower machine 17%, disk 15% | 32; disk 39%, silenced 25%, more work 20% | 45; disk 59%, silenced 18%, more work 12% |
| of all voters | 25; disk 60%, steal 24% | 61; silenced 64%, disk 21% | 85; silenced 42%, disk 40% |
| with the certificate | 29; disk 52%, steal 28%, more work 11% | 146; silenced 94% | 631; silenced 93% |

Rotating pauses hold the validators of the eleven busiest banks. Those execute 6 s late and see batches late, so that column's stages count later work as `batching`.

## What stands in the way

The medians are 2.0 and 4.6 times the limit, and the p99 2.9 and 4.6 times. Both targets are missed. The ranges below cover three runs.

| target p99 | measured | obstacle | measurement |
| --- | --- | --- | --- |
| 300 without faults | 420 to 447 | The p99 is six rounds, and a round takes 70 to 74. Frame threads wait for 70% of it, so cheaper work gains little | The first vote leaves 40 ms after the proposal, where a step needs 19: the collection waits for nearly all proposals. The proposal waits 7 ms for ACKs |
| | | The slowest 1% are late before they are in a batch, and only there | Their `batching` takes 270 ms against 92, and all later stages 191 against 169. The trace does not say why these bundles wait |
| | | Some batches miss the next block | 12 to 24% of those sent with a proposal |
| 600 under attack | 1,188 to 1,229 | No voter is spare, so each step waits for the slowest of 77, or for the attacker's next move | In the median round, the 77th vote left 47 to 50 ms after the 67th, and the 77th header share 47 to 53 after the median one. Rounds take 139 to 143, and moves 150 |
| | | The slowest are mostly machines with steal time, on which a sync is still slow | 10 to 12 honest machines had over 30% in their worst 5 s. The disk explains 39 to 45% of the quorum's last tenth |
| | | The slowest 1% wait for a gateway | Their `batching` takes 691 ms against 190. The upload alone, with retries and copies, has a p99 of 504 to 569 |

Only 3 to 6% of the blocks under `mixed` were empty, so wasted rounds are not what sets that p99, as earlier entries had assumed.
The target under attack needs rounds as short as those without faults. That takes machines without steal time, or spare voters, which f = 33 and k = 10 do not leave.
[A round under attack](rounds-on-120-machines.md) has the designs that were tried on these waits.

**One run under `equivocate` had a p99 of 3,834 ms**, and the other two 1,073 and 1,139. The largest bank's machine had 42% steal time and was 12% idle in that run, against at most 10% steal time in the others.
Its transfers waited before any gateway had them: `admission` had a p99 of 1.9 s, and the upload 2.1 s. Rounds took 149 ms, and the small banks' p99 was 1,114.
So the evidence points to a starved client machine, and not to the strategy. The trace cannot tell whether the client or its tunnel was short of CPU time.

## Before and after the speed work of 0.8.0

afa333ad and dbcab1c7 on the same unchosen machines, at an MTU of 1,500. Each column is the run with the middle p50 of [three](cluster-runs-0.8.0.md#fourth-cluster). Where the slowest 1% wait in `admission`, they are one large bank's on a starved machine.
This supersedes the disk as the cause above: [without any vote log](stragglers.md) a round is no shorter. Certification and receipt are one row, because the earlier benchmark counted the wait for a later height's certificate as `receipt`.

| | no faults, before | no faults, after | attack, before | attack, after | pauses, before | pauses, after |
| --- | --- | --- | --- | --- | --- | --- |
| **measured** p50 / p99; round | 246 / 9,962; 69 | 222 / 1,876; 65 | 680 / 7,274; 141 | 665 / 6,029; 134 | 785 / 7,471†; 166 | 558 / 1,294; 131 |
| **the limit** | 130 / 149; 38 | 130 / 149; 38 | 138 / 259; 38 | 138 / 259; 38 | 138 / 259; 38 | 138 / 259; 38 |
| **a transfer: the typical one / the slowest 1%** |  |  |  |  |  |  |
| admission | 2 / 6,733 | 2 / 647 | 2 / 5,248 | 2 / 3,808 | 1 / 5,730 | 2 / 31 |
| batching | 90 / 2,757 | 69 / 1,543 | 196 / 2,009 | 170 / 3,068 | 242 / 1,780 | 225 / 1,484 |
| availability | 54 / 40 | 60 / 30 | 158 / 97 | 169 / 90 | 153 / 0 | 101 / 0 |
| inclusion | 2 / 2 | 0 / 4 | 26 / 18 | 42 / 7 | 13 / 0 | 14 / 0 |
| election | 40 / 21 | 36 / 25 | 44 / 61 | 41 / 37 | 56 / 0 | 37 / 0 |
| notarization | 28 / 24 | 29 / 14 | 82 / 46 | 84 / 14 | 113 / 0 | 69 / 8 |
| certification and receipt | 27 / 20 | 27 / 34 | 152 / 93 | 146 / 138 | 192 / 0 | 86 / 0 |
| **a round, from the first entry: half / 90% / q-th / last** |  |  |  |  |  |  |
| entry | 3 / 8 / 4 / 155 | 3 / 8 / 4 / 72 | 9 / 85 / 63 / 139 | 9 / 79 / 59 / 136 | 15 / 23 / 54 / 206 | 11 / 26 / 31 / 212 |
| proposal | 13 / 19 / 14 / 171 | 13 / 19 / 14 / 82 | 11 / 77 / 129 / 158 | 12 / 74 / 152 / 162 | 17 / 24 / 386 / 374 | 13 / 22 / 364 / 142 |
| vote | 52 / 63 / 53 / 106 | 48 / 58 / 50 / 105 | 63 / 121 / 133 / 163 | 61 / 112 / 134 / 164 | 64 / 76 / 163 / 252 | 62 / 72 / 120 / 210 |
| header_share | 82 / 87 / 83 / 183 | 80 / 86 / 79 / 168 | 185 / 263 / 244 / 327 | 169 / 242 / 229 / 314 | 187 / 197 / 298 / 462 | 158 / 176 / 193 / 348 |
| certificate | 104 / 114 / 106 / 368 | 102 / 111 / 103 / 229 | 311 / 414 / 393 / 571 | 306 / 400 / 382 / 564 | 389 / 534 / 486 / 2,449 | 285 / 366 / 336 / 1,910 |
| **frame threads of the first 90%:** computing / sending / disk / waiting | 19% / 6% / 2% / 72% | 23% / 8% / 2% / 67% | 21% / 9% / 2% / 67% | 21% / 8% / 2% / 68% | 15% / 7% / 1% / 76% | 17% / 7% / 2% / 74% |
| **steal time** of the median / p90 / busiest machine | 3% / 32% / 62% | 3% / 31% / 46% | 4% / 34% / 52% | 3% / 27% / 50% | 4% / 37% / 62% | 2% / 13% / 54% |
| **the last tenth of the first q voters:** delay; causes of 15% or more | 1; waiting 43%, more work 34% | 1; waiting 42%, more work 29% | 36; more work 31%, silenced 23% | 32; more work 30%, silenced 21% | 31; more work 27%, disk 20%, run queue 16% | 22; more work 37%, disk 19% |

[Starved voters](starved-voters.md#what-stands-in-the-way), [two phases](two-phase-waits.md) and [the main job's limits](main-job-limits.md) say what stands in the way of each target.

## Release 0.8.0

eac29701 in [the twelfth cluster](cluster-runs-0.8.0.md#twelfth-cluster). Each column is the run with the middle p50 of three. On the unchosen machines, the slowest 1% under attack are the largest bank's, and wait for its upload.

| | no faults | attack | attack, sorted machines | pauses |
| --- | --- | --- | --- | --- |
| **measured** p50 / p99; round | 215 / 412†; 64 | 574 / 3,670; 111 | 464 / 1,004; 103 | 509 / 1,081†; 133 |
| **the limit** | 130 / 149; 38 | 138 / 259; 38 | 138 / 259; 38 | 138 / 259; 38 |
| **a transfer: the typical one / the slowest 1%** |  |  |  |  |
| admission | 2 / 4 | 2 / 532 | 2 / 2 | 2 / 6 |
| batching | 61 / 310 | 149 / 3,365 | 129 / 372 | 222 / 1,522 |
| availability | 57 / 54 | 149 / 60 | 126 / 245 | 95 / 0 |
| inclusion | 0 / 28 | 36 / 10 | 21 / 110 | 6 / 0 |
| election | 35 / 37 | 43 / 36 | 43 / 53 | 34 / 0 |
| notarization | 27 / 19 | 55 / 53 | 56 / 38 | 68 / 42 |
| certification and receipt | 28 / 55 | 136 / 159 | 80 / 267 | 75 / 0 |
| **a round, from the first entry: half / 90% / q-th / last** |  |  |  |  |
| entry | 3 / 6 / 4 / 121 | 10 / 52 / 43 / 87 | 12 / 39 / 36 / 77 | 14 / 27 / 32 / 163 |
| proposal | 13 / 17 / 14 / 125 | 13 / 43 / 72 / 84 | 15 / 30 / 59 / 66 | 16 / 22 / 329 / 157 |
| vote | 46 / 54 / 47 / 83 | 61 / 89 / 100 / 117 | 62 / 79 / 94 / 111 | 61 / 71 / 117 / 200 |
| header_share | 78 / 82 / 79 / 154 | 144 / 190 / 183 / 232 | 145 / 176 / 165 / 214 | 152 / 164 / 194 / 359 |
| certificate | 101 / 108 / 103 / 377 | 229 / 314 / 278 / 453 | 218 / 300 / 267 / 441 | 266 / 357 / 319 / 1,828 |
| **frame threads of the first 90%:** computing / sending / disk / waiting | 27% / 9% / 2% / 62% | 26% / 10% / 1% / 62% | 26% / 9% / 1% / 63% | 19% / 8% / 1% / 71% |
| **steal time** of the median / p90 / busiest machine | 3% / 19% / 64% | 2% / 0% / 8% | 5% / 21% / 46% | 4% / 1% / 56% |
| **the last tenth of the first q voters:** delay; causes of 15% or more | 1; waiting 36%, more work 24%, slower machine 22% | 20; more work 41%, silenced 20%, slower machine 16% | 18; more work 46%, silenced 27% | 20; slower machine 24%, more work 22%, disk 15% |
