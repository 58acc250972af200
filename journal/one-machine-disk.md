# The collapse on one machine is its disk's sustained rate

## Problem

With 120 validators at 30,000/s, `pelham-bench main-job` ran for 10 s and then fell to 5,000/s, with fsyncs of 1 to 2 s and half of the cores idle.
The [suspects](one-machine-profile.md#the-final-runs) were the attack, the readers and the gateways' windows.

## Measurements

f23d97e8, on a quiet virtual machine of 32 EPYC cores without AVX-512. Each row is one run of 20 s with random ids. The disk figures are from `/proc/diskstats`.

| case | disk before | falls at | disk after | settled after, per s | longest fsync | idle cores after |
| --- | --- | --- | --- | --- | --- | --- |
| no faults | 1,100 to 1,170 MB/s | 9 s | 400 to 420 MB/s | 6,000 to 8,000 | 1.0 s | 20 |
| `mixed`, `traffic` | 990 to 1,020 | 9 s | 410 to 450 | 0 to 31,000, mean 11,000 | 1.9 s | 17 to 20 |
| the same, all creditors reading | 970 to 1,070 | 12 s | 390 to 470 | 5,000 to 14,000 | 1.4 s | 17 |
| the same on a tmpfs | | no fall | | 17,000 to 28,000 | 0.04 s | 0 to 4 |

The run without faults recovered for 6 s from second 16, at 1,400 to 1,700 MB/s, and then fell to 400 again.

**The disk does the same without Pelham.** 120 threads that each wrote 1 MB with direct I/O and synced it got these MB/s, second by second:

    1550 1497 1722 1639 1610 1612 1749 1679 1758 557 540 438 450 464 436 518 429 369 457 456 341 520 379 428 492

So it takes a burst of 8 to 15 GB, and then about 430 MB/s. Whether the host has a rate limit or a write cache cannot be seen from inside.
The [earlier figure](log-format-and-io.md) of 1.48 GB/s came from runs of a few seconds, and was the burst.

A later main job, with [the wider windows](one-machine-waits.md) and on another host, had slow fsyncs from second 9 too, but for only 3 s and at 1,056 MB/s. It certified 99.5% of the transfers, with a p99 of 10.5 s.
So a host's sustained rate varies, and a faster disk alone would not keep the promises.

## Is each byte needed?

One validator's files after the run without faults, for each transfer. That run had 2,244 hedged bundles, which a healthy one has not.

| file | bytes | content | needed for |
| --- | --- | --- | --- |
| batch log | 170 | the instruction 65, the chunk 60, proofs, signatures, repeats and padding | I7: both are fsynced before the ACK |
| history | 96 | the entry, with the proof of its group of 32 | [old receipts](old-receipts.md) in two reads |
| ID index | 31, and its merges | key and sequence number | I8 |
| ID chain | 18 | debtor and id | snapshots, and rebuilding the index |
| vote log | 5 | | I4 |
| total | 320 | 1,150 MB/s for 120 validators | |

The instruction is written twice, and its id four times. Each log has one fsync for a step or a group of batches, 1,500 to 2,200 a second in all, where the disk takes 18,000.

**The floor is above this disk.** The instruction and the chunk alone are 125 bytes, or 450 MB/s. At 320 bytes the disk sustains 11,000 transfers a second, which is what the collapsed runs settled.
A validator on its own machine writes 10 MB/s, so no deployment has this limit.

## Options

| option | result |
| --- | --- |
| history entries that refer to the log | Not built. By calculation 235 bytes, which moves the fall from 9 to about 12 s. Each old receipt would read whole batches again |
| compact integers in the history | Not built. At most 30 bytes, for a new format |
| rarer checkpoints, so that the history stays in the page cache | Not built. It only postpones the writes beyond the end of a benchmark, and lengthens restarts |
| a tmpfs as the default directory | Rejected: fsyncs would be free. It also needs 20 GB of fresh memory, and its run had a p99 of 8.4 s |
| write-back of the history in steps of 256 KiB, not 2 MiB | No gain in runs of 7 s without faults: p99 1,229, 1,155 and 1,262 ms against 1,147, 1,229 and 1,401, and the longest fsync 102 to 161 ms against 81 to 195 |
| that, a random size for each validator's first memtable, and smaller caches | The longest fsync fell from 198 and 212 ms to 81 and 127, and the p99 by 2 to 17%, on a host whose load changed by more. Not kept: checkpoints stagger the flushes anyway after 400,000 entries |
| **the report names a slow disk** | Chosen. `health.slow_disk` has the seconds whose median fsync took 100 ms, and the machine's write rate in and before them. The first version used the longest fsync, and blamed the disk for the attacker's pauses |

## Fresh memory

The first run on that machine had a second limit. It took 500,000 to 600,000 page faults a second, the machine spent 15 to 18 cores in the kernel against 6 in the next run, and the p50 was over 3 s from the start.
The processes grew by 2 GB a second. A sampling allocator found 122 MiB live in a validator with 275 MiB resident: chunks 22, memtables 17, executed blocks 15, batches 10 and the Reed-Solomon tables 8. No holder dominates, and over half is free memory in the allocator.

| allocator, 24 validators at 30,000/s for 14 s, single runs on a loaded machine | resident MiB | page faults, millions |
| --- | --- | --- |
| mimalloc 3 | 254 | 1.59 |
| without its 4 MiB pages | 228 | 1.38 |
| with `page_reclaim_on_free` at -1 | 250 | 1.55 |
| mimalloc 2 | 261 | 1.63 |
| glibc | 218 | 1.51 |
| jemalloc with one arena, overloaded | 246 | 2.31 |

None removes enough faults to change a first run. Caches of a quarter of the size saved 5% after 7 s, and were not tried with readers.
`run` could prefault by default, as `main-job` does. It does not, because that would improve the figure and not the product.

**An open lead.** On warm memory, the baseline 87b7fee takes 0.6 million page faults in a run of 6 s where this release takes 5.2, and 4.2 cores in the kernel against 5.9. Its p99 is 8% lower.
It uses huge pages, which [lost on cold memory](runtime.md#allocator). This release was not timed with them.
