# Why the main job misses its promises on one machine

**The target, all five promises from `pelham-bench main-job` on 32 cores, is missed.** The disk and the cores each rule it out alone.
All runs are from virtual machines of 32 EPYC cores without AVX-512, with `--drain-timeout 8` until [the final runs](#the-final-runs). That leaves transfers unanswered, so most of those p99s are lower bounds.

## The limit of the disk

[The disk](one-machine-disk.md) fell to 370 to 480 MB/s in all 20 runs, mostly after 8 to 10 GB and at most after 17. It stayed there for 3 to over 25 s.
So it takes about 13 GB in the 20 s, or **185 bytes for each transfer and validator**.

| what is written | bytes | in 20 s |
| --- | --- | --- |
| the instruction and the chunk, which I7 requires before the ACK | 125 | 9 GB |
| the two logs: 600 to 750 MB/s before the history's write-back starts | about 185 | 13 GB |
| with the ID index, which I8 requires | about 215 | 15 GB |
| with the history and the ID chain, as now | 320 to 360 | 23 to 26 GB |

A history that refers to the log would thus still not fit, and it would make each old receipt read whole batches. It was not built. Even the first row exceeds the sustained rate.

## Tried: the logs go first

A vote's fsync waits behind all writes that the disk has accepted. The kernel's I/O priorities were not tried, because the device's queue holds 256 requests, which they do not reorder.
So the prototype left the history dirty until its checkpoint, and wrote it and the ID index in pieces of 256 KiB, one at a time. With *yielding*, a piece that took over 10 ms was followed by four times the excess in sleep.

| variant | p99 s | certified/s in the load | worst 5 s | the disk fell in second |
| --- | --- | --- | --- | --- |
| afa333ad, three runs on another machine and one here | 16.8; 14.5; 13.2; 14.7 | 15,603; 15,695; 15,304; 15,975 | 5,623; 1,086; 3,257; 3,174 | 10; 10; 12; 11 |
| pieces | 11.8; 10.7 | 21,449; 19,725 | 259; 5,626 | 14; 13 |
| pieces, yielding | 6.0; 11.8 | 23,122; 18,608 | 16,387; 6,980 | 19; 13 |
| pieces, also of the logs | 16.2 | 17,395 | 3,212 | 11 |
| the same, yielding | 13.1; 6.4 | 18,570; 24,571 | 4,349; 15,451 | 13; about 18 |

**Not kept.** The p99 follows the second in which the disk falls, and the worst 5 s after an early fall are as bad as before. We had expected the yielding to keep 19,000/s then, but the logs alone fill the queue.
The fall comes later only because up to 13 s of history wait in memory, and are written after the run. A longer run would gain nothing.

On 120 separate disks, a checkpoint's sync in such pieces gained nothing either: the median machine's fsyncs had a p99 of 3.4 and 3.1 ms against 3.0.

## The limit of the cores

A run of 7 s stays within the disk's burst. With [huge pages](huge-pages.md) it has 2.9 to 3.4 rounds a second, a p99 of 8 to 10 rounds, and a slowest transfer of 13.

| threads, in the last run | cores | grows with |
| --- | --- | --- |
| frames, prover and certifier | 12.3 | mostly rounds: 30 ms for each validator and round |
| service | 4.4 | readers, the flood and handshakes |
| executor and ID index | 3.1 | transfers |
| verifier, log and ended threads | 4.3 | bundles and junk |
| load generator | about 2.5 | transfers |

The promise of 2 s for every transfer thus needs 6.5 rounds a second, or **16 ms for each validator and round**, where we have 30. The [estimated floor](one-machine-profile.md#profile) of those three threads is 12 ms without an attack.
A profile of 31 validators had no large item to remove: all copies took 11%, and no single one over 1%.
Nor had one of 120 separate machines under attack, without LTO. Its frame threads had 54% of the validators' time:

| part of the frame thread | % |
| --- | --- |
| the mesh's links and packets | 19 |
| UDP calls | 19 |
| the validator's loop and consensus | 15 |
| curves | 12 |
| decoding and encoding | 9 |
| ACKs and READYs | 7 |
| polls and wake-ups | 5 |
| AES-GCM | 4 |
| the logs | 3 |
| page faults, and the rest | 6 |

A profile of 60 validators at 7,000/s had 10% in decoding and reading chunks for routine repair. That was a false lead: from 64 validators on one machine repair is [staggered](staggered-repair.md), and it slows with the square of the load.

## The final runs

`pelham-bench main-job` without options, alternately. Every run answered every transfer, and broke the promises of latency and throughput. The ranges overlap.

| commit | honest p99 s | worst 5 s, per s | host CPU time, s |
| --- | --- | --- | --- |
| afa333ad | 21.6; 21.8; 18.4 | 4,306; 1,868; 4,702 | 1,801 (cold); 1,243; 1,264 |
| dbcab1c7 | 23.9; 20.4; 15.3 | 3,093; 4,802; 3,539 | 1,103; 1,164; 1,120 |

[The manual](../docs/internals/performance-one-machine.md#the-main-job) has later runs, on a machine whose disk kept up. In one of those, 0.7.0 reported seven violations; the only one kept is a validator that had stopped at height 0.
Beside dbcab1c7, the first timed run of the baseline 87b7fee lost a fifth of the machine to the host, left a quarter of its transfers unanswered, and reported 14 violations. Their text was not kept.

## pacs.008 on separate machines

Nothing was changed for it. At afa333ad, one run under `mixed` and `random` had a p99 of 2,392 ms, and two of the library 2,146 and 1,786. The connectors refused 7,244 of 300,000 requests.
Each of those waits a `Retry-After` of at least 1 s, where the library waits only until its window has room, so they are more than the slowest 1%. Whether the window or the connector's cores refused them was not determined.
The connector's profile is as flat as [before](connector-threads.md): parsing and checks take 36% of its threads, and HTTP/2 18%.
