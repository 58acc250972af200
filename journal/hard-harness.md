# A harness that is hard and honest

## Problem

The published runs were friendlier than the real job. Creditors read nothing, a large bank's transfers came from many machines, a cut-off spared the
victim's own bulk connections, and the Byzantine validators helped. On separate machines the attacker's schedule ran on clocks tens of milliseconds apart.

## The spare voter

A Byzantine validator runs an honest one inside, which counted its own vote, READY and share. It completed a quorum with q - 1 honest ones and relayed it.
`bad-shares` was worse: its members voted validly until their first invalid share, and ACKed for ever. A twelfth of `mixed` plays that role.

| option | verdict |
| --- | --- |
| mark the own index as faulty, with an invalid notarization | covers only votes, and hides the own proposal, so an equivocator misses that it has won |
| a switch in the validator | test code in three engines of the product |
| hide the first honest sender of each quorum from the inner validator | chosen: the own message replaces it, so a quorum takes q honest senders |

These were judged by reading, not measured. `spare_voter.rs` checks that nothing is certified with q - 1 honest validators.

## Cut-offs at the victim's end

Dropping on arrival everywhere also drops what a victim sent just before its cut. With 15 ms links and 15 ms windows that is everything, so it silences k + 1.
Now the sender's rules run before the delay and the receiver's after it. A plain drop on output fails the sender's call with `EPERM`, which no network does.
A queue without a reader drops silently. A validator's bulk connection and its bank's client look alike on the wire, so the validator gets a group id of its own.
On 12 machines a held victim's counter showed 0.0 Mbit/s while its machine's client received 133.

## Link delay without netem

A delay in the mesh would miss TCP, and a TUN device would copy every byte twice. A netfilter queue keeps the packets in the kernel: a thread reads ids and releases
them with batch verdicts. They wait on arrival, because on output they would count toward the sender's socket buffer.
Eight threads that polled every 0.2 ms took 1.0 to 1.2 cores at n = 13, mostly in wake-ups. One thread for each 15 validators, polling every 0.5 ms, took 0.22 cores at n = 12
and five times the load. Those two changes were not measured apart. At n = 120 and 3,000 transfers/s on a busy machine, the delay took 1.9 cores beside the validators' 12.

## Clocks

Each machine follows one reference by the probe with the shortest round trip, and an old probe loses 20 us of its value a second. That estimate cannot show its own error,
so each machine also probes its neighbor's aligned clock. On 12 machines in three sites 30 ms apart, over six cases, most pairs differed by under 0.2 ms.
The worst, 0.21 to 0.43 ms in each case, always included the largest bank's machine. A constant asymmetry of a path is not observable, and `--impair-delay-ms` is one: it shows as 25 ms at that machine.

A real-time thread applies the moves. They were 0.2 to 0.9 ms late at p99, and 6 ms in a case that overloaded the machines. So 1 ms windows are at the limit of this method.
The next step would be an nftables interval set keyed by `meta time`, which the kernel evaluates for each packet. We did not build it, because faults change the attacker's allowance during a run.

## Series

Runs once mixed because they shared a network id. The start time now enters it, so one set of keys serves a whole series. Slots follow from the options, and checks end with
`--linger`, so a collapsed case still writes its result and cannot delay the next. In the first series `mixed` with `random` did collapse, and the following case started on time.

## Void runs

The rule in [the benchmark's page](../docs/internals/bench.md#void-runs) was fixed before any series. It keeps the steal and missing-result conditions of
[starved machines](starved-machines.md), and adds a gap of 1 s, half the deadline. Slow fsyncs void nothing, because they may be the product's own doing.

## The leak test with repeats

A burst used to be everything until the next one. Now it is what reaches a recipient within 1 ms of its first packet, so that repeats do not blur its size. Repeats and streams have detectors of their own.
At n = 24, with 24 watchers, 5 ms links and about 200 rounds on a busy machine, both controls were caught: the size leak with p = 4e-80, and the timing leak with 1e-5 by its best detector.
Without a control nothing beat chance. The closest was `most_repeats`, with p = 0.006 among 18 tests.

That detector stayed above chance in five more runs, at a load average of up to 170 on 32 cores: p = 0.04, 0.03, 0.003, 0.2 and 0.03. No run failed, but the last three
together are 4.4 standard deviations high, over 1,861 rounds. On that machine the latest third of the senders seldom won, so the candidates were not equally likely, and an early sender
has more time for repeats before its next burst. Among the earliest 18 senders of each round the excess was 2.1 deviations, and among the earliest 12 it was 1.6.
Lateness thus explains much of it, but a small leak is not excluded. The test needs a long run on idle machines.

The null hypothesis was wrong, in a way that can be removed. The finalized proposer is uniform among the candidates only if every proposal arrives in time. The candidate with the
lowest tag is uniform whenever the traffic does not depend on tags, however late it is. `attacker.lowest_tag` scores every detector against it. A synthetic log in which late proposals lose
raises an alarm against the proposer and none against the lowest tag, and planted leaks raise both.

One run at a load average of 200 reproduced the excess and separated the two: n = 24, 24 watchers, 5 ms links, 1,000 transfers/s, 1,316 rounds, and a chance of 9.9%.

| detector | against the proposer | against the lowest tag |
| --- | --- | --- |
| `earliest_sender` | 14.1%, p = 6e-7 | 11.1%, p = 0.08 |
| `most_repeats` | 12.7%, p = 6e-4 | 11.4%, p = 0.04, the lowest of 18 tests |
| verdict | better than chance | no better |

So the excess is lateness: `earliest_sender` measures that directly, and has the larger one. A leak of one or two points remains below what 1,316 rounds can show.
That run's checks and analysis took 55 s, of which 40 s were the 3,120 reads of first-minute payloads.
