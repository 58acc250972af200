# Page faults

This supersedes the purge delay in [the allocator](runtime.md#allocator) and in [the validator's CPU time](validator-cpu.md).

## Problem

With 120 validators on one virtual machine, page faults took 3 to 20 ms of a validator's round. The count of faults hardly varied, but their price did: a page that the host has not backed yet costs several times as much.
The first run on a fresh machine of 32 cores spent 177 of 330 ms a round in the kernel, mostly in `clear_page_erms`. The next two runs of that commit spent 18 and 19.

## Where the pages go

A profile attributes a fault to whoever touches a page first, which is often a short-lived buffer that got fresh memory because a cache had kept the old. So the sum that matters is the growth of the process and of its page cache.

| source | before | now |
| --- | --- | --- |
| mimalloc returns free memory after 1 s | the same buffers fault again | after 60 s |
| the history in the page cache | 118 bytes a transfer, for ever | the last 8 to 12 MiB of each file |
| executed batches, for lagging peers | 64 heights, up to 64 MiB | 16 heights, and older ones up to 8 MiB |
| a log's group | a new buffer, and a copy to an aligned one | two buffers that alternate, written in place |
| received chunks | copied into their cache | shared with it |

`posix_fadvise(DONTNEED)` starts the write-back of dirty pages and drops clean ones, so two calls 2 MiB apart recycle the history's pages. A reader of older history now reads the disk once.

## Measurements

These changes alone, in alternating runs on a quiet machine of 32 cores without AVX-512. Both commits were overloaded, with a p99 of 10 to 12 s. The parent's first run, on a cold machine, exceeded its timeout.

    pelham-bench run --validators 120 --rate 24000 --duration 24 --random-ids

| commit | page faults, millions | ms a round | of which kernel | page cache after 30 s, GB | median peak memory, MiB |
| --- | --- | --- | --- | --- | --- |
| c14c855d | 21.1, 20.1 | 69.3, 64.8 | 17.1, 15.7 | 14.0, 13.8 | 469, 463 |
| 25f15401 | 15.4, 15.6, 15.0 | 64.2, 67.2, 61.4 | 14.3, 15.6, 13.9 | 11.3, 11.4, 11.1 | 489, 489, 475 |

So a quarter of the faults are gone, and the gain in CPU time, about 4%, is within the runs' range. **Peak memory did not fall**, there or [under attack](cheap-batches.md#measurements) (233 MiB against 234).
Caches that count heights do not fill at three rounds a second, and retained free memory offsets the rest. Page faults still took 2 to 9 ms a round on a shared machine, whose free pages return to the host.

What remains, in MiB for each validator, from `perf record -e page-faults` over 23 rounds of 6,700 transfers under attack:

| first touch by | MiB |
| --- | --- |
| executed blocks: entries and their trees | 33 |
| decoded batches and chunks | 23 |
| the gateway's encoded bundles | 21 |
| look-ups and staging of IDs | 18 |
| the author's messages with all chunks | 16 |
| the log's buffers | 11 |
| memtables | 10 |
| everything | 201 |

Most of it is retained for a count of rounds, so it shrinks as rounds get faster.

## Not done

| option | why |
| --- | --- |
| a smaller cache of chunks (32 MiB) or of blocks (16 MiB, at least 24 blocks) | each fills once. They keep creditors' reads and hedged bundles off the disk |
| touching the heap at the start | it moves the cost, and gives idle validators the memory of loaded ones |
| huge pages | [they tripled the kernel's time](runtime.md#allocator) |
| pools of decoded instructions and entries | without purging, the allocator is that pool |

## Retention by time, and prefaulting

`pelham-bench main-job` collapsed on a fresh machine of 32 cores, with 16 of 26 cores in the kernel. Validators reached 350 to 450 MiB, and the host backs each new page at about 30 us.
A sampling allocator attributed the live heap after 10 s at 15,000/s under attack, where rounds took 650 ms:

| holder | MiB | retained for |
| --- | --- | --- |
| executed blocks with their trees | 32 | 24 heights |
| decoded batches | 26 | 16 heights |
| the author's messages with all chunks | 13 | 16 rounds |
| chunks | 12 | 32 MiB |
| the ID index's memtables | 8 | |
| the Reed-Solomon tables | 8 | built at the first bundle, in 30 ms |
| everything live; resident | 140; 208 | |

The first three now [scale with the tick](../docs/internals/performance-one-machine.md#running-a-large-cluster), down to a third, and the tables are built at the start.
At 30,000/s the peak fell from 354 to 244 MiB without faults, and from 436 to 324 under attack, in single runs of 10 and 8 s. A profile under attack showed no rebuilt blocks.

| also tried | result |
| --- | --- |
| glibc alone; glibc with one arena from 8 KiB on | 164 and 169 MiB resident against 208. The first took 100 ms a round against 76. The second was as fast, but real-time threads would share its lock |
| prefaulting 300 MiB of each validator's heap | A cold run still had 12 cores in the kernel, for the page cache, the sockets and the generator |
| the same in huge pages | Page faults took 17% against 5%, for the pages beyond those |
| **`--prefault-mib`: the benchmark touches and frees the machine's memory** | The kernel's part of the validators' time in a cold main job fell from 61% to 33%, together with the retention. It cannot help where free pages return to the host |
