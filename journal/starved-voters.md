# Starved voters, and the waits of a round

Supersedes the verdict on a frame for late ACKs in [a round under attack](rounds-on-120-machines.md).

## Problem

On 120 machines a round took 70 to 80 ms without faults, and 150 under `mixed` and `random`, where the limit is 38. We had taken the attacker's period of 150 ms for the cause. It is not:
with 33 silent validators and ten fixed victims, and so without any move, a round took 172 ms.

The per-validator traces of those runs show:

- **Three to five starved machines set the round.** They lose 40 to 70% of their time to their hosts. Such a machine enters a round 40 to 100 ms late, and needs 100 ms more to read 57 proposals, while its frame thread mostly waits: the packets queue in its tunnel.
  Every quorum needs it, so a step ends when it has voted or when a move releases spare voters. The certificate then waits for the next move too.
- **Released validators are fast.** On a healthy machine they vote 4 to 25 ms after their release.
- **Peers send a slow validator more than the others.** The table has the bytes that the mesh delivered, in MB/s.
- **Half of the transfers miss the next block under attack,** and 73% of those in batches of over 240 transfers. Such a batch takes longer to send, so its ACKs miss the votes, and then wait 100 ms for the next proposal's frame.

| attack | validator | all | batches | ACKs and READYs | summaries' proposals | headers of packets, and duplicates |
| --- | --- | --- | --- | --- | --- | --- |
| silent, fixed victims | the median | 7.5 | 5.5 | 0.4 | 0.0 | 0.3 |
| | the one with the most input | 13.3 | 5.7 | 1.2 | 2.2 | 2.3 |
| `mixed`, `random` | the median | 13.5 | 7.3 | 2.6 | 0.0 | 1.5 |
| | the one with the most input | 18.3 | 7.1 | 5.0 | 0.1 | 4.1 |

Half or more of the rounds of those two runs already had the first two changes below, so the table understates the excess.

## Method

One run's p99 has 15% noise, and steal time changes within seconds. So a temporary build switched between variants every 6 or 12 rounds within one run, by round number, and each validator traced its steps.
*Latency* below is the mean time from a gateway's queue to that gateway's certificate, weighted by transfers. *Next block* is the share of the transfers whose batch entered the block of the next round.
The load is 30,000 transfers/s. A cell covers 25 to 70 rounds, so under attack differences below a tenth are noise.
The first cluster had a median steal time of 14%. On the second, one large bank could not carry its upload, and the slowest voters were slower still.

## Under attack

Cells are the round in ms, the next block's share, and the latency in ms.

| first cluster | `mixed`, 150 ms | `mixed`, 400 ms | silent, fixed victims |
| --- | --- | --- | --- |
| no change | 151, 51%, 649 | 243, 47%, 1,038 | 192, 71%, 662 |
| an anchored collection | | | 236, 78%, 912 |
| that, and less for slow peers | 147, 54%, 632 | 210, 39%, 965 (also without headers) | 186, 63%, 654 |
| those, and late ACKs every 20 ms | 153, 71%, 619 | 266, 69%, 1,138 | 152, 92%, 499 (also with shorter delays) |
| those, and batches sealed with the vote | 147, 64%, 585 | 251, 53%, 1,064 | |

| second cluster | `mixed`, 150 ms | `mixed`, 400 ms | `combined`, 220 ms | silent, fixed victims |
| --- | --- | --- | --- | --- |
| no change | 152, 41%, 697 | 256, 44%, 1,179 | 207, 62%, 972 | 407, 74%, 1,449 |
| less for slow peers | 154, 42%, 690 | | | 349, 64%, 1,591 |
| that, and an anchored collection | 147, 46%, 723 | 227, 40%, 1,003 | 185, 52%, 792 | |
| those, and late ACKs every step | 151, 68%, 609 | 244, 81%, 947 | 211, 77%, 868 | |

| change | verdict |
| --- | --- |
| **Late ACKs.** ACKs that missed the vote leave a step after it, if the round has no spare voters | Kept. The next block's share rose by 17 to 41 points in all six comparisons. Latency fell in four of them, and rounds that no move ends were up to a quarter longer with a frame every 20 ms, and 7 to 14% with one every step |
| **Less for slow peers.** A peer that has proposed gets summaries from 5 senders in q, and laggards get no READYs for batches that the notarized chain includes | Kept. Rounds that no move ends were 3 to 14% shorter in all five comparisons, four of them together with the anchored collection. Each alone is within the noise, and the two parts were not measured apart |
| **An anchored collection.** It ends a one-way trip after all but 2k of the previous round's voters have proposed, and not at a gap | Rejected. It ended 1 to 8 ms sooner, but with moves every 150 ms, 70 to 77% of the rounds got a certificate in four of its five variants, against 85 to 91%. A replay of the traces' send times had promised 7 ms and fewer splits |
| Batches sealed with the vote | Rejected. It gains only while a move fixes the round's length |

The first version of late ACKs failed `paused_victims_answer_within_their_turns`. In that setting (n = 36, k = 10, turns of 15 ms, four seeds) rounds took 195 ms against 156, because each frame brings an intermittent peer a repeat.
So there are no such frames while over k / 2 recent voters are intermittent, which gave 161 ms. A threshold of k gave 176. The machines ran without this exception.
They are also off where a tick exceeds the round trip, as on one machine. That was not measured: there each frame takes CPU time from the votes.

The simulator has no bandwidth limit. It shows no change beyond the noise under `random`, `rotation`, `combined`, `equivocate` and holds of 400 ms (n = 36, k = 6, `--cpu-percent 60`, four seeds). Holds of 100 ms and `equivocate` did not run on the machines.

## Without faults

| change | first cluster | second cluster |
| --- | --- | --- |
| none | 69.8, 78%, 212 | 73.9, 63%, 239 |
| **a sync delay of 0.4 ms, not 3** (kept, only with spare voters) | | 71.8, 70%, 226 |
| that, and **a collection that ends half a gap after n - k proposals** (kept) | | 68.4, 70%, 217 |
| that sync delay, and a drain interval of 1 ms, not 3 | 66.0, 78%, 202 | |
| those two, and no wait of the vote for ACKs | 64.3, 75%, 199, and 1 round of 72 split | |
| that, and no wait of the proposal for ACKs | 60.9, 5%, 244 | |
| finalize votes and shares in a frame before the proposal, with those two delays | 68.3, 69%, 206 | |
| finalize votes, shares and the batch in such a frame | | 74.7, 58%, 248 |
| `--tick-ms 10`, in a run of its own | 67 against 80 ms a round, but p50 307 against 314 | |

The prototype of the n - k rule also let a validator that proposed late count its round trip from the (f + 1)-th proposal. That part was left out, and the rule was not measured without it.
Both shorter delays together cost about 15% more CPU time. The stages show the gain in the two waits for ACKs, so only the sync delay was kept.
A shorter tick shortens the ACK wait, and so batches miss their block. The default stays.

## Reasoned, and not built

| idea | reason |
| --- | --- |
| A released validator validates the winner from one message, before the others vote | No peer knows the winner before its own vote. Repeated proposals would help only a validator that is released within 25 ms of a round |
| Proposals for the next round on f + k + 1 votes | They leave before the ACKs of 67 voters have arrived, so every batch would take a round more. A starved voter would also have twice the rounds to follow |
| A slow validator holds its proposal | Late proposals split 4 to 7% of the rounds in the replay. But the delay is in its input queue, where it cannot see it, and any rule that counts the peers' proposals lets Byzantine validators silence honest proposers |

## What stands in the way

Both targets are missed, and rounds under attack are no shorter with moves every 150 ms.

- **Under attack** the 67th vote arrives 83 to 94 ms into a round, and the 77th after 150 to 400. With f = 33 and k = 10 no quorum can omit a starved machine, and a transfer waits for such a quorum three and a half times.
  Most of that machine's input is batches, which it needs.
- **Without faults** a round is the path of a batch: 22 ms to arrive, its fsync, and 110 ACKs. Without the waits for those a round takes 61 ms, and a transfer a round more.
