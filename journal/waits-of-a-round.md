# The waits of a round under attack

Supersedes the late validator's collection and the pause before split votes in [shorter rounds](shorter-rounds.md), and the extended collection of [slow steps](slow-steps.md).

## Where the time goes

A temporary trace of every step in the simulator: n = 48, `mixed`, `random`, `--cpu-percent 60`, three sites 30 ms apart. Times are means in ms from the median proposal, before the changes below.

| round | share | median first vote | last needed vote | first notarization | length |
| --- | --- | --- | --- | --- | --- |
| no victim returns | 9% | 39 | 44 | 66 | 69 |
| a victim returns | 74% | 44 | 67 | 82 | 89 |
| split | 17% | 40 | 87 | 99 | 107 |

The first 39 ms are a round trip and the CPU time of a broadcast. A collection cannot be shorter, because the first proposer may be the one that brings the others into the round. The vote's fsync, broadcast and flight take 25 ms.
A returning victim adds a one-way trip: it lacks READYs, so it can only adopt. Without any CPU cost a round takes 66 ms under this attack, and 50 without faults.

Ten of 120 real machines, traced under the same attack at 30,000/s, had rounds of 120 ms. The first vote left 58 ms after the own proposal, against 37 without faults, of which 12 were the wait for ACKs that has since been dropped.
A proposal's poll took 3 ms and its burst 2 to 5, but up to 18 with a large batch. The other 60 ms passed between the votes and the notarization, against 22 without faults. The frame thread was idle for three quarters of the time.

A transfer takes half a round to be sealed, one or two to be proposed, and one and a half to be certified. Its p99 adds almost four rounds that Byzantine proposers waste, or a gateway's cut-off.

## Kept

n = 24, six seeds of 10 s. The score is the mean latency of the slowest quarter from the gateway, and is less noisy than p99. Each row includes the earlier ones.

| change | `random`: round, score | `rotation`: round, score |
| --- | --- | --- |
| none | 89, 436 | 113, 568 |
| a slow step lets the next one precede its tick | 86, 421 | 110, 534 |
| a late validator ends its collection like any other, and only an intermittent one waits to rejoin | 83, 416 | 110, 527 |

Dropping the rejoin wait alone gained nothing. `early-quorum`, which the longer collection was to resist, scored 474 against 482.
Summaries that prefer recent voters took `rotation` at n = 48 from 111, 496 to 108, 470, and rotating pauses from 164 to 154 ms a round. `vote-and-split` removes that gain.

**A split round votes at once.** With f + k + 1 dissenters the round cannot be finalized, so the wait of one step before further votes protected nothing. Score / p99 under `random`:

| | `mixed` | `equivocate` | `combined` |
| --- | --- | --- | --- |
| wait a step | 418 / 605 | 512 / 773 | 551 / 948 |
| wait only after an adoption | 405 / 579 | 472 / 706 | 451 / 650 |
| never wait (kept, because Byzantine votes can cause an adoption) | 415 / 603 | 465 / 677 | 458 / 692 |
| that, with one tag at first in place of three | 387 / 547 | 509 / 854 | 519 / 861 |

## What did not help

Under `random`, against 87 ms a round and a score of 591 with `--rate 6000`:

| idea | round, score |
| --- | --- |
| await only the proposals of the last two rounds' voters | 85, 618 |
| end a collection after half a round trip | 88, 586 |
| no rejoin wait for anyone | 89, 629 |
| the first summary after half the delay | 88, 602 |
| a held proposal leaves after half the time | 86, 576 against 85, 591 |
| a late validator's notarization counts toward q - k | 2 ms less, and 1 to 4 points fewer finalized rounds, measured with the summaries' change |

Voters could skip a proposal that omits old batches. That would turn the empty rounds of `censor` into useful ones, but a Byzantine proposer would split them instead. It was not built.

## Long runs of split rounds

Simulator seed 1799530800534 had a median latency of 47 steps. Its attacker knows the tags and cuts every winner's burst, so 70% of the rounds split, and 22 did in a row. Three extended rounds then waited
250, 1,250 and 2,250 ms for the proposal of a paused validator. A longer collection helps only if proposals arrive late, so it is now limited to twice the longest delay that was seen. Byzantine validators can
restore the old wait with a late proposal, but cannot cause the run. With that limit the seed's median is 8 steps. Its trace differs in other ways too, so a consensus scenario tests the rule.

## The worst strategy

`random`, before the change to split rounds, by score: `combined` 551, `vote-and-split` 528, `equivocate` 512, `early-quorum` 478, `equivocated-batches` 446, `mixed` 418, `censor` 398, `selective-votes` 385,
`false-finality` 372, `decoy` 303.

A small search over all strategies and schedules (5 generations of 15 runs of 5 s, n = 24) found no new kind of attack. Its best find redraws the victims every 1.1 ms, like `fast-random`, and scored 902.
