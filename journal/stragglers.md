# What a straggler waits for

Supersedes the conclusion of [where the time goes](where-the-time-goes.md) that the disk sets a round under attack, and "Left" in [rotating pauses](rotating-pauses.md).

## Problem

Under attack every step needs all 77 free validators. The phase report gave 39 to 60% of the slowest votes' delay to the disk, and rotating pauses had a p99 of 1.7 to 4.4 s.

A temporary trace had the wall time of each part of the frame loop, of each pairing, and of each write and flush. It ran on 120 virtual machines of 4 cores at 30,000 transfers/s and an MTU of 1,500, in a build without LTO.
Their ext4 has no journal, and their disk has a write cache without FUA. Each case is one run of 10 s.

## Starved machines

A step's sync is one direct write of about 14 KiB and one flush: two round trips to the host, and no other thread. The frame thread blocks for both.

| ms: mean / p99 | under 5% steal time | over 30% |
| --- | --- | --- |
| a vote log sync | 0.5 / 1.9 | 4.5 / 34 |
| the same, begun during another file's write or sync | 0.9 / 3.4, in 0.2% of the syncs | 7.1 / 51, in 8% |
| the same, with 1 MiB of [zeros](zero-filled-vote-log.md) | 1.6 / 3.2, in 1.7% | 7.6 / 29, in 1.5% |

But everything is slow on those machines. This is the median and the worst of 77 under `silent` and `static`, with 1% and 58% steal time:

| ms: mean / p99 | median | worst |
| --- | --- | --- |
| a vote log write and flush, means | 0.4 | 12.1 |
| verifying a ticket, which only computes | 0.9 / 1.1 | 3.3 / 16 |
| combining a notarization | 1.8 / 2.0 | 6.2 / 18 |
| one read of a socket, mean | 0.002 | 0.009 |
| one `sendmsg`, mean | 0.013 | 0.064 |
| timers that fired late, in each second | 0.3 | 195 |

The host withholds the cores for 5 to 50 ms at a time, wherever the thread is. The phase report sees that as `disk` because it compares wall time in syncs, but CPU time elsewhere.

Three prototypes were switched on in every other second of one run each, so that both halves had the same machines. The standard error of a difference is about 20 ms.

| `silent`, `static` | round ms: off, on | rounds | verdict |
| --- | --- | --- | --- |
| *unsound:* no write or flush of the vote log | 165, 160 | 19, 16 | the limit of every change to that sync, and within the noise |
| four `SCHED_IDLE` threads spin, so that no core halts | 193, 158 | 15, 18 | not shown. The worst machines' timers were as late as before: 50 and 55 ms in each second of the run. It would take all cores |
| the frame thread spins in place of its wait | 132, 486 | 21, 3 | much worse, probably because a real-time thread then starves the tunnel and the kernel's workers on its core |

So the vote log is unchanged. These options were not built:

| option | reason |
| --- | --- |
| `O_DSYNC` | Without FUA the kernel still sends a flush after the write |
| a sync on another thread | The vote waits for it anyway, and it adds two wake-ups |
| zeros from the log thread | They add 1 to 3 ms to one sync in 60 |
| log all proposals during the collection, with a lease on the round | Sound only if the vote also waits for a sync after the last proposal, because otherwise its time depends on a tag. That hides at most the collection's gap |
| send a vote before its sync once f + k + 1 peers have voted, under that lease | It bounds a slow sync by one trip. But only f + k + 1 voters would have a notarized block on disk, and a [network restart](../docs/internals/restart.md#network-restart) needs q |

Under `mixed` and `random` the batch log syncs about 100 times a second, for 15 frames. A pause of twice its latency after each sync halved that on the median machine.
It was not kept: the starved machines already sync ten times less often, and rounds took 152 ms without it and 158 with it.

**What stands in the way** is the host. With no spare voter, a round takes as long as the slowest machine's two steps, and no part of those dominates.

## Rotating pauses

A victim runs for 15 ms in 165. A vote that misses its turn leaves a whole cycle later, and is then outdated. The trace of a turn, on a machine without steal time:

| part | ms |
| --- | --- |
| discarding the backlog: about 2,500 datagrams on 115 isolated sockets, at two system calls each | 4 to 9 |
| a summary's notarization and two partial certificates | 3 |
| the ticket, two shares and the sync | 2 to 3 |
| sending, with a drain after every 12 links | about 1 for every 12 links |

It showed a defect too. The limit of 12 links ended with the short run, by the clock. So after a pause between a drain and its burst the limit had always ended, until the next drain detected that pause.
The victim then sent an outdated frame with all its repeats to 119 peers, for up to 17 ms. That took its next turn, whose work was paused in the same way.

| change | rule |
| --- | --- |
| burst | A run counts as short until a *drain* shows that it is not. `pause_between_a_drain_and_its_burst_keeps_the_limit_on_links` fails without it |
| discard | The ordinary read skips old datagrams by their timestamps, at one system call each |

One run each under `mixed`. "In turn" is the share of the votes of victims under 15% steal time that left in the turn of their drain, at a median of 10 to 11 ms in all rows.

| | round ms | p50 / p99 ms | small banks' p99 | in turn |
| --- | --- | --- | --- | --- |
| before | 372 | 2,478 / 7,078 | 2,851 | 34 to 39% |
| burst (void) | 198 | 1,104 / 5,996 | 1,900 | 61 to 67% |
| **burst and discard** | 183 | 946 / 2,638 | 1,458 | 66 to 78% |
| those, with 40 links between two drains (void) | 160 | 749 / 6,750 | 1,302 | 71 to 74% |

Other runs without the changes had rounds of 175 to 249 ms, so the first row overstates the gain. **The discard's own gain is within the noise.**
The last row is one run against [the simulator's opposite result](rotating-pauses.md#changes), so the limit stays at 12.

A C program discarded such a backlog with cold caches, 15 times in each way:

| method | median CPU ms |
| --- | --- |
| peek at the timestamp, then read | 5.1 |
| **read with the timestamp** | 3.5 |
| the same with `recvmmsg` | 3.2 |
| `recvmmsg` without buffers, which also loses the recent datagrams | 2.6 |

Half of the victims of the last run used the last method. They voted no earlier, 10.5 against 10.1 ms, because they then waited for the next summary.

**The target of 1,000 ms is missed.** The victims are the busiest banks' validators, and three or four of their eleven machines had over 20% steal time. Those rarely finish a discard within a turn.
The slowest 1% spent 0.8 to 5.3 s in `admission` and 1.7 to 2.7 s in `batching`. A victim still executes seconds late, by design: it fetches nothing while the others produce certificates.
