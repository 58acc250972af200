# A zero-filled vote log

Supersedes the choice against blocks that are written in advance in [the log's I/O mode](log-format-and-io.md), for the vote log only.

## Problem

On 120 machines the vote log's write and sync were [the main cause of the slowest votes](where-the-time-goes.md), and under attack every step waits for the slowest validator.
Each group extended its file into space from `fallocate`. On a journaling file system, such a sync also commits the new length and the extent, and may wait for the batch log's commit.
Those are further round trips to the device and to a kernel thread, and each is slow on a machine with steal time. The earlier measurement had missed that, because its ext4 had no journal.

## Options

| option | verdict |
| --- | --- |
| **a sync that extends the file writes 1 MiB of zeros after its group** | chosen. The format is unchanged, because recovery truncates zeros like any torn tail |
| the log thread writes the zeros | not built: an extending write locks the file against the frame thread, and a late one would erase votes |
| reuse old segments | not built: it saves the zeros, but recovery takes a later segment as evidence of damage |
| the same for the batch log | not built: it would double 10 to 85 MB/s, and an audit reads that log beside its writer |
| no sync before a first vote | [unsound](shorter-rounds.md#what-did-not-help) |

## Gain

All runs alternate, on a machine that other jobs had loaded 4 to 10 times over, which resembles steal time. The journaling ext4 is on a loop device with direct I/O.
First, a script that syncs 16 KiB every 10 ms; three runs of 250 syncs each:

| mean / p99 ms | extending | zero-filled |
| --- | --- | --- |
| alone | 3.7 / 11.1; 3.1 / 9.1; 3.7 / 10.9 | 1.5 / 9.5; 1.4 / 9.3; 1.6 / 10.0 |
| beside a log that appends 300 KiB | 5.1 / 16.1; 5.4 / 20.1; 4.8 / 17.7 | 2.6 / 11.0; 2.2 / 9.6; 1.8 / 9.2 |

Then 13 validator processes at f6776149, and with this change, on seeds 1 to 3. They share one journal, which overstates the gain for separate machines. The attack is `--byzantine 3 --attacker random`.

    pelham-bench run --validators 13 --rate 3000 --duration 8 --link-delay-ms 15 --random-ids --directory DIR --phases

| case | log | p50 / p99 ms | round ms | of which disk |
| --- | --- | --- | --- | --- |
| journal, no faults | extending | 467 / 647; 400 / 537; 421 / 508 | 108; 95; 99 | 48; 36; 39 |
| | zero-filled | 330 / 444; 327 / 436; 339 / 442 | 76; 77; 79 | 17; 18; 20 |
| journal, attack | extending | 520 / 1,065; 602 / 1,020; 628 / 1,139 | 113; 135; 137 | 35; 47; 48 |
| | zero-filled | 443 / 754; 426 / 774; 431 / 782 | 97; 92; 96 | 24; 22; 23 |
| no journal, attack | extending | 299 / 602; 320 / 623; 310 / 610 | 76; 82; 80 | 12; 14; 13 |
| | zero-filled | 270 / 565; 296 / 594; 315 / 815 | 71; 78; 83 | 9; 13; 14 |

Without a journal the difference is within the noise. The simulator cannot show a gain, because it draws each sync's time from one distribution.

### On 120 machines

The main job under `mixed` and `random`, at an MTU of 1,500, alternately on seeds 1 to 3. The builds also differ by the other commits between them. The second run of f6776149 is void.

| build | p50 / p99 ms | round ms | of which disk |
| --- | --- | --- | --- |
| f6776149 | 599 / 1,147; 698 / 1,360; 669 / 1,352 | 130; 150; 145 | 7.2; 7.3; 8.2 |
| e25759ed, zero-filled | 650 / 1,196; 634 / 1,188; 627 / 1,229 | 143; 139; 141 | 4.4; 4.3; 4.6 |

The frame thread's disk time fell by 40%, but **the gain in latency is within the noise**. We had expected much more from the runs on one machine.
The disk still explains 39 to 45% of the quorum's last votes, against 47 to 56%: the remaining write and flush are slow too on a machine with steal time.

## Cost

A validator wrote up to 0.2 MB/s more in those runs. One sync in each MiB is longer than before, by the write of the zeros, and a start reads up to 1 MiB more.
The zeros follow from the log's length alone. No rule about when or what a validator sends has changed.
