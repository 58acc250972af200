# Rotating pauses

Supersedes the pause figures of [the cost model](cost-model.md), and the first row of [the misses on 120 machines](misses-on-120-machines.md).

## Problem

Eleven validators are paused in turn, so that each runs for 15 ms in 165, and every step needs one of them. On 120 machines a round took 285 ms, and the simulator showed 125.

## The trace

One machine reproduces it: `--validators 48 --byzantine 7 --silenced 10 --attacker rotate --hold-ms 100 --link-delay-ms 15` gave rounds of 215 ms by pauses, and 132 by cut-offs.
A temporary log had the wall and CPU time of each part of a victim's loop.

| part | CPU time |
| --- | --- |
| reading the last 40 ms of packets: 300 to 800 messages, with their notarizations and partial certificates | 3 to 8 ms |
| the poll, without its fsync | 3 to 5 ms |
| sending to a third of the links | 2 to 3 ms |

So one pass spanned two to four turns, and nearly every frame was outdated when it left. We had guessed that a victim reads a second of stale packets. It does not: 40 ms of them are already too many.
If a pass does not fit into one turn, a step takes a whole cycle longer.

## The simulator

It charged for packets but not for their messages, and a blind repeat has dozens. With n = 48, k = 10 and `--cpu-percent 100`, a round took 129, 198, 250 and 266 ms at 0, 3, 5 and 6 us a message.
The model now charges 5. Rounds without faults then take 78 ms, against 72 on the machines, and 113 under `random`, against 150.

## Changes

Two seeds of 5 s, in ms:

| | round | p50 / p99 |
| --- | --- | --- |
| before | 250 | 885 / 1,419 |
| keep 10 ms of packets, not 40 | 172 | 645 / 1,181 |
| send to a tenth of the links between two reads, not a third (alone) | 214 | 778 / 1,384 |
| both | 164 | 599 / 1,041 |
| both, keeping 4 ms | 158 | 552 / 926 |

A run also counts as short if it lasts under half of its pause, and not only under 40 ms. Turns of 50 ms had made victims read half a second of packets. With all three changes:

| turn | before: round, p99 | after |
| --- | --- | --- |
| 9 ms | 300, 1,494 | 185, 1,520 |
| 15 ms | 260, 1,806 | 163, 967 |
| 50 ms | 222, 2,030 | 147, 1,004 |

On real processes, on a busy machine at 5,000/s, the first two changes took a round from 189 to 142 ms in one run each.

On 120 machines a round then took 161 and 184 ms in two runs, and p99 was 1,205 and 1,738 ms, against 3,066 before on other machines.

## Left

An attacker can still choose a turn just below a victim's time to verify, sign, fsync and send. Pairings and the ticket take 40% of that CPU time. Victims could also defer batches and replies until after their vote.
Dropping those would be simpler, but a host that starves all validators would then stop all batches.
