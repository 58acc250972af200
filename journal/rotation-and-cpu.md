# Meeting 2 s under rotation on two cores

[The unordered mesh](unordered-mesh.md) missed the deadline in five of twelve attacks. Guessing had failed, so each validator got a temporary
trace of every batch's and round's stages, and each machine a CPU account by thread. Figures are p50 / p99 in ms, from single runs of 10 to 20 s on
120 machines of 2 cores. Each group of runs had other machines, which differ by a factor of two, so only rows of one group compare directly.

## What the traces showed

`silent` with `rotate`, 1,244 / 2,410. Median time of each stage:

| stage | no faults | before | after |
| --- | --- | --- | --- |
| seal to q ACKs | 68 | 268 | 213 |
| to proposable | 32 | 330 | 76 |
| to the next round | 41 | 82 | 68 |
| to its notarization | 69 | 152 | 116 |
| to the certificate | 30 | 163 | 65 |

- **READY was the slowest step.** A victim needs f + 1 packets before it may send one, and a free window of 15 ms brings about 23.
- **One round took 5.6 s.** It was split 43 to 33, so it needed a victim's first vote. The victim waited for q - k proposals, but peers repeat their
  votes in place of their proposals. Votes now count toward the collection.
- **A victim spent its window sending.** Its links had hundreds of old messages, and one burst took 7 to 11 ms. It also opened 430 connections a second for fetches that could not finish.

## Protocol changes

Proposing on q - k READYs is unsound, because f + k of them may be untimely. But an unresponsive peer is known not to be timely, so it can count toward q
without a READY. The floor of 2f + 1 keeps delivery eventual when the attacker has just moved, though a round can then split. That deleted the pending-READY summaries.

| change | result |
| --- | --- |
| that rule, with held proposals, supports from a third of the peers, no fetches by victims, and shorter repeat lists | `silent`, `rotate`: 667 / 1,189. Rounds without a certificate fell from 11% to 4%. Measured together |
| retiring a victim's ACKs after 12 rounds | a mistake: a late batch's ACK left once and was lost for good. Victims keep theirs |
| repeating new batches first | under sustained load it starved older ones for seconds. Now the longest waiting goes first |
| a victim that verifies and ACKs within 3 ms | worse. Its ACK still missed the window, and the work blocked its input. Without it, seal to q ACKs had a p99 of 851 ms against 1,158 |
| a frame of its own for a late ACK | removed unmeasured: Byzantine authors could draw one every 12 ms |
| grace period after n - f proposals, not q - k | at q - k, Byzantine proposals ended the collection after 34 honest ones |

## Then it was CPU time

`mixed` stayed at 2.4 to 3 s. The tunnels take 0.7 of a machine's 2 cores, and the host's work for them counts against the same two. Near that limit the
machine is frozen for 30 ms at a time, which shows as steal time and feeds on itself. I first blamed busy hosts; the steal followed each machine's own load.

| change | result |
| --- | --- |
| real-time priority for the frame thread | `mixed`, `rotate`: round 206 to 131 ms, p50 1,277 to 943. Faster rounds then starved the service threads |
| a scheduling group of its own for the validator, at normal or tenfold weight | 1,238 and 1,392, against 954 with real-time priority. Dropped |
| one message for a frame's ACKs and READYs | 9,500 of a validator's 14,000 messages a second were these. Not measured alone |
| [shared slice reads and twice as many carriers](payload-push.md) | service threads 0.17 to 0.11 cores; `mixed`, `rotate` 766 / 1,699 |
| a longer collection, and input read every 3 ms | frame thread 0.35 to 0.33 cores; rounds without a certificate 34% to 21%; same median |
| touching memory beforehand, in the guest or in the allocator | nothing. A fresh page costs 18 us there, but the faults followed a backlog and did not cause it |

Under `random` the last bottleneck was one machine: bank 0's client needs 0.3 cores beside its validator, and fell behind by 4 to 7 s.

| change | `mixed` | `flood` |
| --- | --- | --- |
| before | 970 / 4,641 | 1,003 / 2,880 |
| gateways divert heavy debtors, so machine 0 carries nothing; the harness wakes less, with one client thread | 889 / 1,947 | 1,086 / 2,642 |
| the same, but a flood of authors is cut only once rounds take 180 ms, not 110 | | 1,776 / 7,930 |
| other machines, runs of 20 and 30 s | 926 / 2,032 | 1,002 / 3,893 |
| Byzantine banks' clients get priority over their junk generators; bank 0 on one of the four slowest machines, with a tenfold scheduling weight | | 874 / 2,130 |
| the same machines at normal weight, with the heaviest banks on the fastest | 784 / 1,531 | 753 / 1,646 |

So the result depends on bank 0's machine, and the published series uses the last placement. The first run on new machines is always two to five times slower.

## The published series

- All 21 cases passed on 2c57daf. A repeat of `mixed` with `random` on a58fd53 had a p99 of 2,748 ms. The validators' threads used the same CPU time in both,
  but machine 0's steal time rose from 0.18 to 0.29 cores. The two commits were not timed alternately, so a regression is not excluded.
- Bank 0 is also the worst member under junk, under retries and after slow links. Its machine has no reserve with which to work off a backlog, and is the next thing to profile.
- Rotations of 1 ms first certified almost nothing (p99 21 to 22 s, void). The harness's real-time schedule thread spun through skipped moves on every machine that was no victim.
- A model-made review found that invalid bundles counted as a gateway's load, so one bank could have every large debtor diverted. Only queued bundles count now.
- `named_attacks_keep_the_deadline` failed for 43 of 535 fresh seeds. Two thirds were a fault: a victim's repeat interval, chosen for 120 links, also applied to 18.
  The rest were the election's geometric tail, because the p99 of 100 bundles is their maximum. The test now takes 48 seeds an attack. A model-made review rejected my
  first replacement, which would have passed without the fix, and its own limits
  failed 6 times in 99: of 5,000 runs, 4.2% are late under `fast-random` and 0.2% under a rotation. A second model-made review accepted higher late counts with tighter means.
  Run a test with random seeds some hundred times before trusting it.

## Left

- The simulator charges nothing for a packet, and showed none of this.
- Authors that flood just under the fair rate evade the cut, and add 1.5 times the honest weight. The `flood` strategy does not do that. The 7,930 above suggests the result.
- The first 2 s of a run make most of its tail, while large banks meet censoring gateways for the first time.
- Without faults the real-time frame thread runs 14.6 rounds a second and uses more CPU time than before. Rounds are not paced by the machines' spare time.
- Votes could carry the next round's proposals, which would halve a round's packets. Not tried.
