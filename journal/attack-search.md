# Searching for attacks, and reviewing the mesh and the liveness argument

The simulator's fault families cover only foreseen attacks. This entry describes a search for others, and a
review of the datagram mesh and the voting rules by a model that wrote neither.

## Method

An attack is a Byzantine strategy, a pool of victims and up to four phases. A phase has a hold time (1 ms to 3 s), an order of
victims, a method (pause, cut, inbound cut, outbound cut) and a share of links. Sizes are percentages of k or n, so one file runs
at any n. Each move replaces the last, so no mutation can silence more than k. A cycle of phases can also be timed from each round's first proposal.

`pelham-attack search` keeps the worst third of each generation, runs it again on a new seed, and fills up with mutations and new
draws. The score is the mean latency of the slowest quarter of the bundles. A short run's p99 would select lucky runs of Byzantine tags.

The simulator needed three changes. Cuts of some links now apply at the victim's own end, at arrival for inbound packets. Validators can be
at three sites, as in the benchmark. And Byzantine validators can stop feigning loss, because their acknowledgements decide whether a victim counts itself as cut off.

A profile at n = 120 was flat: 11% in `Link::get_lag_start_us`, 9% in `memmove`, 7% in allocation, and nothing else above 5%. No speed-up was made.

## What the search found

It was a small search: about 190 runs of 4 to 6 s at n = 24, on a busy machine, and about 50 model-chosen schedules.

| attack | n | load | p50 | p99 | rounds finalized |
| --- | --- | --- | --- | --- | --- |
| random victims every 150 ms, `mixed` | 24 | none | 224 ms | 419 ms | 82% |
| the search's worst, `inbound-then-pause` | 24 | none | 263 ms | 468 ms | 85% |
| the search's worst that is timed from each round, without reaction time | 24 | none | 252 ms | 453 ms | 78% |
| rotation with 1 ms windows, `mixed` | 24 | none | 268 ms | 596 ms | 85% |
| the same | 120 | none | 403 ms | 768 ms | 93% |
| `fast-random` | 120 | 30,000/s | 317 ms | 579 ms | 75% |
| `fast-partial-rotation` with 15 ms windows | 120 | 30,000/s | 244 ms | 383 ms | 86% |
| `fast-partial-rotation` | 120 | 30,000/s | 524 ms | 1,657 ms | 88% |
| `fast-rotation` | 120 | 30,000/s | 535 ms | 2,148 ms | 83% |

Latencies are those of the probe bundles, before any change to the credit. Each row at 120 is one seed, with only 3 s of load.

**The worst cases were derived by reasoning, and a search at small n cannot find them.** They need k = 10, so that a victim is free for 9% of the
time, and 87 authors, so that a round's ACKs take 3 KB. With k = 10 at n = 39 the rotations stayed under 1 s.

## Finding 1: one packet blocked the frame thread for 5.5 s

The first fragment of a message allocated and zeroed its whole announced length, and the input limit charged only bytes and completed
messages. A packet of 63 KB holds 7,000 fragments of one byte that each announce 8 MiB. The receiver alone, under mimalloc:

| input | before | fragments stored as they arrive |
| --- | --- | --- |
| 7,000 fragments of new 8 MiB messages | 5,544 ms | 1.2 ms (23 ms under load) |
| 200,000 scattered bytes of one message | 778 ms | 189 ms (1,069 ms under load) |

These are wall times on a shared machine. A fragment that completes no message now also costs its sender 512 bytes of input.
A limit on the fragments in a packet was rejected, because an honest repeat can have many. Tests: `announced_length_allocates_nothing`,
`one_byte_fragments_stay_within_the_memory_limits`.

## Finding 2: a fast rotation exhausts the links' credit

Under `fast-rotation` rounds kept their pace, but the batches that waited for their 77th READY grew to 15 rounds. A victim sends that READY after
f + 1 others. A compact READY refers to its sender's ACK, so the victim needs a 3 KB message from each of 34 peers, and 9% of packets arrive.
Urgent messages take 2 to 4 KB of a repeat's 5 KiB, and the rest goes to all open rounds in turn. So a backlog slows every round, which adds to the backlog.
The other direction starves too: a victim repeats to 119 peers, so 2.5 times less often, with the same credit for each repeat.

*Affinity* orders a link's normal messages by a hash of topic and recipient. All peers then give one victim the same round, and other victims other rounds.
One seed of `fast-rotation`, with the p99 of probe bundles and of the routed clients:

| change | load | probes | clients |
| --- | --- | --- | --- |
| none | 2 s | 1,533 ms | 1,581 ms |
| affinity | 2 s | 1,679 ms | 1,502 ms |
| 3 times the credit for a validator that is cut off | 2 s | 1,413 ms | 1,462 ms |
| both of those | 2 s | 1,065 ms | 1,312 ms |
| 8 KiB a repeat | 2 s | 943 ms | 1,342 ms |
| 8 KiB, and 3 times that when cut off | 2 s | 847 ms | 1,164 ms |

The next rows repeat quickly only on interrupted links, and make a cut-off author's own batch a background message.

| change | load | probes | clients |
| --- | --- | --- | --- |
| none besides those | 3 s | 2,099 ms | 1,676 ms |
| credit by time, 500 KB/s, and affinity | 3 s | 989 ms | 1,120 ms |
| credit by time, 800 KB/s | 3 s | 897 ms | 1,033 ms |
| credit by time, 800 KB/s, and affinity | 3 s | 773 ms | 995 ms |

Affinity alone gained nothing, because the victims' own links were still short of credit. Demoting the author's batch alone gained nothing either.
These were experiments; `docs/internals/network.md` describes what runs.

## Finding 3: the bound on the tail assumes a fixed set of victims

The argument calls a validator timely or impaired for a whole round, but the model bounds the victims only at each instant. A first
vote for the wrong block lasts. An attacker that spoils k + 1 of them, at different instants, stops a round with an honest lowest tag from finalizing.
A proposal reaches its own site 15 ms before the others, so two groups of k can miss it, and f Byzantine proposals give them their quorum of proposals. The
`early-quorum` strategy sends those. So 0.36^m is not proved against a moving attacker.

No schedule exploited this much: the lowest share of finalized rounds was 71%, and the bound is 64%. One wrong guess was that a victim that
misses one step's READYs finds the winning block invalid, whoever proposed it. Fifteen schedules aimed at that, eight of them timed from each round,
had no effect. The likely reason is that a batch leaves a step early, so lost READYs are repaired before the vote.

## What did not break

No run violated safety or stopped finalization. The following was checked by reading only.

| target | why it holds |
| --- | --- |
| packet keys | The key covers both identities, the direction, the network and a random incarnation, and the envelope is authenticated. A member that registers a torsion multiple of another's key learns no secret. |
| two restarts that each acknowledge a dead incarnation for ever | Each old process would have to outlive the start of the other side's new one, which is a cycle in time. |
| a finalize vote for a skipped round | The notarization is logged before the vote leaves, and a replay applies the round's votes before its notarization. |
| compact READYs | One resolves only to its own sender's ACK. |
| priorities | They read rounds and batch states, never a tag. |
| integers from a peer's packet | They are capped at 2^62, and each is added to at most one other. |

## Suspected, and tested later

| suspicion | result | test |
| --- | --- | --- |
| Byzantine authors spread their batches over all open rounds, so that each honest frame has 66 more messages, each charged 4 KiB | A frame's replies are now one message. No cluster was run under this attack. | `replies_to_batches_of_all_open_rounds_take_one_short_message` |
| Pauses without loss lengthen a link's timeout, so that a cut-off right after them is repaired late | True, but the next message repairs it, and on an idle link the next heartbeat. | `cut_off_after_long_delays_is_repaired_by_the_next_heartbeat_or_message` |
| Injected copies of old packets keep replacing a link's candidate incarnation while a peer restarts | True: see `replays-displace-live-peer.md`. | |

## Model-made review of supports, pending READYs and link states

**A validator with only intermittent links never fetched.** Fetches had been limited to responsive peers, to spare the victims of a rotation.
With 13 validators, `withhold`, and all honest links up for 40 to 80 ms and down for 100 to 150 ms, every validator lacked some batch, and nothing
was certified until the fault ended. Random loss of up to 60% did not stop certification. Now a cut-off validator fetches from all heard peers once it has
seen no new certificate for two fetch timeouts.

| a cut-off validator fetches from | highest latency in 7 s of that fault |
| --- | --- |
| responsive peers | 6.9 to 8.4 s, in 6 runs |
| heard peers | 1.1 to 2.2 s, in the same 6 runs |
| heard peers while certificates stall (chosen: a rotation's victims normally see certificates) | 1.9 to 3.7 s, in 40 seeds of 60 ms up and 150 ms down |

**Header supports could be replayed.** A support is transferable, and a validator remembers 256 blocks. After a longer run of uncertified heights, one peer
could replay theirs in a cycle. Each cost a pairing, and together they evicted the record of the current finalize vote. Supports more than 16 rounds old are now ignored.

**A sum of shares does not always prove each signer.** Any q shares are independent, so a forger needs the known and the claimed signers to number more than q together.
That rules out a header support without an honest signer (2f + 1 <= q), and a vote support without an honest voter (2f + k + 1 <= q). Safety needs no more.
With up to k honest voters, a forgery needs an exact relation among the evaluation points. An exhaustive search of the committees of up to 12 members, and
most of 13, found one: at n = 10, f = 1, k = 3, q = 6, the shares at 1, 3, 6 and 8 give the sum at 2, 4, 5 and 7. It counts k honest votes as k + 1, which can cost time.
The default bounds of those sizes have none. At n = 120 a relation must satisfy 34 equations; none is known, and its absence is not proved. Hashed weights would
remove the case, for a multi-scalar multiplication in G2 on the victim's path.

The following held, by reading, unless a test is named.

| target | why it holds |
| --- | --- |
| rogue share keys | Dealers prove knowledge of their secrets, and the ceremony checks that all share keys lie on one polynomial. |
| the identity, invalid points, repeated or unknown signers | Signers are a bit set, an unknown index has no key, and the sum gets a subgroup check. Tested in `certifier/tests.rs`, except for points outside the subgroup. |
| an honest validator blamed for a support | It verifies the sum as its recipients will, before it sends it. |
| verification work | An invalid support gets its sender ignored. A valid one is verified once for each block. |
| a proposal copy with f + 1 senders | Copies are compared whole. An honest sender has made the copy, verified it, logged a vote for it, or had it from f + 1 senders itself. |
| the hidden proposer, the finalize rule and availability | Summaries depend on no tag's owner, leave after the log's fsync, and permit no finalize vote. `PendingReadies` lists only READYs that the sender has cast. |
| collection after q - k proposals | It affects only liveness. f early proposals now need q - k - f honest ones to start the grace period, which widens finding 3. |
| loops and bytes on a link | Every repeat moves its link's deadline. A peer sets only its own link's state, and f + k intermittent links are fewer than the 48 that repeat at the full rate. |
| old certificates, dropped before the comparison | Each header commits to its predecessor, so the comparison at a later certified height covers them. |
| the backward search of summaries | Each probe lies in the remaining range and shrinks it. |

An intermittent link repeats no optional message, and a background one only in every 16th repeat, even if it is known to be lost. Fetches replace the former.

## Review of the rules for rotating victims

This is a model-made review of [those changes](rotation-and-cpu.md). About 225 simulated runs found no safety violation and no stall. They were a search of
90 runs at n = 24, and 37 model-chosen schedules with pools from k + 1 victims to all honest validators. Only nine runs had n = 120, where not every validator builds supports.

**One bank could make every gateway divert all heavy debtors.** A gateway counted a bundle toward its load before verification. An invalid bundle enters no batch, so its sender
had no usage and was never diverted itself. In a model of 87 gateways' `DebtorLimits` at 30,000 transfers/s, one bank sent each gateway invalid bundles of weight 4,000 a second.
The largest bank then had 9% of its load admitted, and all honest banks 49%. With valid bundles from 1 or 33 banks, both stayed at 100%.

| `early-quorum`, with | n | load | p50 | p99 | rounds finalized |
| --- | --- | --- | --- | --- | --- |
| a pool of 2.5k, and k new victims every 150 ms | 24 | none | 279 ms | 649 ms | 69% of 1,153 |
| the same | 120 | none | 297 ms | 689 ms | 67% of 341 |
| a pool of k + 1, 1 ms windows, 90% of honest links cut, and responsive Byzantine peers | 120 | none | 668 ms | 1,577 ms | 81% of 217 |
| the same | 120 | 30,000/s | 669 ms | 2,073 ms | 75% of 54 |

Latencies are those of the probe bundles, and each row at 120 is one seed. The third row's worst 5 s window certified 86% of the offered bundles. In the last row the routed clients' p99 was 1,183 ms.

Three statements of the protocol needed a condition:

| statement | exception | evidence |
| --- | --- | --- |
| An unresponsive peer is not timely. | Link states lag a move. 2f + 1 READYs can then be f Byzantine, k impaired and only f + 1 - k timely ones. Every proposal evaluates the rule again, so it costs only the rounds until the states follow. | reading |
| Collection ends by its timeout. | It also needs q - k proposers or voters. | reading |
| The time of a first vote depends on no tag. | Adoption on f + 1 votes compares with the lowest known tag, which may be that of the own held proposal. | At n = 24, other tags changed a round's first-vote bursts in 2 of 32 rounds under a 15 ms rotation, and in none with fixed victims. No proposal burst changed. The cause of those two was not traced. |
