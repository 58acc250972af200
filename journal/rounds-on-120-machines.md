# A round under attack on 120 machines

Supersedes the participation rule and the rejoin wait of [the waits of a round](waits-of-a-round.md).

## Problem

Under `mixed` and `random` a round took 141 ms on 120 machines, at 3,000 transfers/s as at 30,000. The simulator gave 83 ms at n = 48, and 30 processes on one machine 79. A transfer's p99 is about nine rounds, so their length is what counts.

## The budget

A temporary trace on every machine had each send and arrival, with the clocks aligned by the links' symmetry. The first two columns are means in ms from a round's median proposal. The machines of the first were starved; the second has all changes below but the last two.

| event | before | after | floor | why it is later |
| --- | --- | --- | --- | --- |
| median first vote | 67 | 49 | 30 | The last sites enter a trip after the first. A step costs 3 to 4 ms for its poll and fsync, 2 for its burst, and then the gap |
| first notarization | 158 | 108 | 45 | Every step needs all 77. A victim that is released during the collection can only adopt, a trip later. Half of the last voters are simply slow machines |
| next round | 170 | 123 | 45 to 60 | |
| certificate, from the next round's start, in rounds with a move | 150 | 88 | 15 | The slowest of 77 again, and the next move |
| batches in the next block | 8% | 63% | 70% | A Byzantine proposer has the other rounds |

The p99 transfer takes half a round to be sealed, one to be proposed, almost four that Byzantine proposers waste, and two to be certified, and often a gateway's cut-off of 150 ms.
With rounds of 60 ms that would be 600 ms. So that target needs rounds under attack as fast as today's without faults, and is missed.

Each move releases ten spare voters. A round that waits for a slow machine therefore ends just after the next move, and rounds lock onto the attacker's 150 ms. That may be why single runs differ by 20%.
The benchmark's moves are also spread over about 50 ms between machines, so at times more than k are silenced.

## Changes

| change | what the trace showed |
| --- | --- |
| A collection ends on q - 2k participants | Only 68 proposals left in time. The 57th arrived at 37 ms and the 67th at 52 to 64, or not before a held one |
| Untimely means "missed the first vote" | Released victims sent their proposals late, counted as timely, and so the [proof on ACKs](timely-acks.md) needed all 77 |
| Laggards get earlier READYs, and the header | They voted and signed a trip after the others |
| A late validator's first frame waits, and bulk follows in a second pass | A victim sent 2.8 MB in its first 40 ms, and drew as much in repairs just when the votes arrived |
| A paused validator sends no bulk with its frames | One call sent 2.5 MB to twelve links, in a turn of 15 ms |
| A voter that lacks most proposals' batches waits to adopt | One such vote for the second tag left a round unfinalized. This is reasoned from the trace, and not measured alone |

120 machines at 15,000/s and an MTU of 60,000, one run of 10 s each, with prototypes behind switches. Differences under 15% are noise.

| `mixed`, `random` | round | p50 / p99 ms | `election` | `certification` |
| --- | --- | --- | --- | --- |
| the new meaning of untimely | 145 | 640 / 1,036 | 51 | 86 |
| A: that, q - 2k and the READYs | 146 | 620 / 1,147 | 44 | 75 |
| A, the header, the second pass and the late first frame (kept) | 124 | 554 / 1,057 | 44 | 51 |
| A, the header, and a frame for ACKs that missed the vote | 129 | 532 / 1,040 | 45 | 57 |
| A, the header, the second pass, and batches sealed with the vote | 133 | 665 / 1,204 | 48 | 74 |
| A with proposals on 67 ACKs, which is unsound | 118 | 528 / 954 | 44 | 57 |

Rotating pauses gave 635 / 1,098 ms with A, the header and the second pass. So the median fell by about a tenth, and **no change of p99 stands out from the noise**.

In the simulator (n = 48, k = 8, `--cpu-percent 70`, four seeds of 8 s) no change moves a round by more than 4%. Against 102 ms and a median of 326 with the READYs and a prototype of the first change,
the late first frame gave 99 and 315, the header 101 and 314, and the second pass 103 and 328.

## What did not help

| idea | result |
| --- | --- |
| a frame for late ACKs | Rounds were 4 ms longer in the simulator, and with it they took 175 ms under rotating pauses, against 160 before these changes. On the machines it was within the noise |
| the wait for the batch log under attack too | 108 against 100 ms a round, and the same latency |
| a gap of 4 ms | 92 against 95 ms a round, but 75% finalized against 84% |
| no repairs of old batches | 100 against 102 ms in the simulator |

We had guessed that large batches ahead of the votes set the round. The run at 3,000/s refuted that.

## Not built: overlapping rounds

A validator could propose for r + 1 once its block has f + k + 1 votes, so that the next collection runs while the slowest voter is awaited. From the budget, a round would take about 85 ms, and p99 a fifth less.
But such a proposal lacks its parent's notarization. A Byzantine proposer can get two blocks notarized, let half of the validators enter on each, and so split the next round although its lowest tag is honest.
That breaks the bound on runs of unfinalized rounds, as speculation did. A trigger that excludes it needs all 67 remaining voters, and so waits for the slowest again.

## The worst attack on the new rules

A search over all strategies and schedules ran 12 generations of 24 runs of 5 s (n = 24, `--cpu-percent 60`). It found no new kind. Its best finds sweep all honest validators site by site, with a move every 1.5 to 5 ms.
On four other seeds at `--cpu-percent 100` they gave a p99 of 1,418 and 1,449 ms, below that of `fast-random`.

Against the rules with speculation, in the simulator, p99 fell under `random` (793 to 753 ms) and `combined` (911 to 793). It rose under `fast-random` (1,520 to 1,648), `small-pool` (819 to 998) and `equivocation-with-inbound-loss` (981 to 1,069).
The medians are equal or up to a tenth lower. With four seeds, a tenth of p99 is noise.
