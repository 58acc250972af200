# The tick follows the machine

Supersedes the tick formula of [the validator's CPU time](validator-cpu.md).

## Problem

The tick was a genesis constant, and a formula fitted to one commit and one processor chose it for clusters on one machine. Cheaper rounds therefore gained nothing by themselves, and an attack or a neighbor
that took CPU time got no relief. Every timeout derives from the tick, so a tick that is too short does more than waste CPU time: it causes repeats and split rounds.

## The measure

60 validators on 16 cores at 8,000 transfers/s, 61e9c1db, one run of 6 s each. The shares are those of the median frame thread, from `schedstat`.

| fixed tick | cores used | running | in the run queue | p50 / p99 ms |
| --- | --- | --- | --- | --- |
| 25 | 15.4 | 14% | 84% | 1,236 / 3,695 |
| 45 | 15.1 | 12% | 77% | 543 / 867 |
| 70 | 12.8 | 11% | 32% | 512 / 660 |

The running time hardly shows the shortage, and the time in the run queue does. The best tick is where the thread is runnable for a little over half of the time. Hence 1.5 times the running time plus a multiple of the queued time.

| adaptive, from a lower limit of 10 ms | tick | p50 / p99 ms |
| --- | --- | --- |
| twice the queued time | 46 to 62 | 405 / 587 |
| 1.4 times | 47 to 53 | 431 / 1,154 |

120 validators at 30,000/s on a quiet machine of 32 cores without AVX-512, one run of 7 s each. Attacks are `mixed` with `traffic`.

| multiple of the queued time | no faults: p50 / p99 ms | attack | attack by pauses |
| --- | --- | --- | --- |
| 1.3 or 1.5 | 1,415 / 2,341 | 3,187 / 6,287 | 2,662 / 5,464 |
| 2 | 1,096 / 1,630 | 2,710 / 5,517 | 2,495 / 4,706 |
| 2.7 | 1,060 / 1,620 | 2,382 / 5,341 | |

A tick that is too short costs far more than one that is too long, and does not even make rounds faster. The multiple is therefore 2.5.

## Options not taken

| option | reason |
| --- | --- |
| the machine's idle time, or `/proc/pressure/cpu` | Another program that fills the cores would drive the tick to its maximum, although a longer tick does not reduce that load. A queue of at most n times the running time has a natural end |
| the duration of rounds | Byzantine validators and the attacker choose it |
| a duty cycle over wall time | An idle network would return to the lower limit, and start each load with timeouts that are too short. A measure for each step keeps its value |
| all work between two steps | The heartbeats of an idle round of 1 s would lengthen the tick. The measurement ends after one step time |
| each validator for itself | Timeouts must agree. A validator with a short collection votes before the others' proposals arrive |
| the (f + k + 1)th highest value | Byzantine validators could select anything from the honest median to the 11th highest. The median leaves them less |

## What went wrong

Clients and gateways derived their timeouts from the genesis tick too. With 120 validators on 16 cores and a lower limit of 10 ms, rounds took 450 ms while standby gateways expected a batch within 26 ms.
Clients sent 2,496 copies of 1,494 bundles, and p99 was 6.5 s against 2.3 s with the fixed tick. They now follow the current tick.

## Timeouts no longer follow the median

The first version derived every timeout from the median. That broke I5: f + k false advertisements moved it within the honest range, from 56 to 99 ms in a unit test, and a flood raised it by the CPU time that it cost.

| option | verdict |
| --- | --- |
| a local measure of the run queue, or of the CPU time of a step | A flood raises both. On one machine it does so through the neighbors, even if the own handling of packets is left out |
| timeouts from `tick_ms`, and only the pace adaptive | At 10 ms on a saturated machine that is the first row of the first table. The pace would also exceed the timeouts, and so be one itself |
| a fixed formula for both, as in 0.6.0 | It must cover an attack, which costs 1.6 times as much (76 against 46 ms a round), so every quiet round would be that much longer |
| **the formula for the timeouts, and the median for the pace, capped at that tick** | chosen |

The formula reads only the configured addresses, the core count and the time of one signature, before any socket is open. Its constants are fitted to the CPU time of a round under attack at n = 120, and must follow that when it changes.
The price: validators that share cores under different addresses are not detected, and a lightly loaded local cluster has the timeouts of a loaded one.

## Limits

A few slow validators do not move the median. Under full attack the steps wait for them anyway.
