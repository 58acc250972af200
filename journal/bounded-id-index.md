# The ID index under a memory limit

## Problem

Filters took 1.3 bytes an ID and fences 0.025, so 2 GiB lasted 15 hours at 30,000 random IDs a second, and five years needed 6 TB.
A merge also held its whole filter in memory, and blocked flushes until it ended. Any bound on memory turns look-ups into disk reads,
which the executor made one at a time.

## Reading concurrently

Random 4 KiB reads of a 2 GB file on the virtio disk, in groups of 64, two runs each:

| method | wall time a read | CPU a read |
| --- | --- | --- |
| blocking direct reads, as a thread pool would make | 55 us | 26 us |
| `posix_fadvise(WILLNEED)`, buffered reads, `DONTNEED` | 15 us | 11-12 us |
| native asynchronous I/O (`io_submit`) | 11 us | 4 us |

The last costs one module with `unsafe`. `io_uring` was not measured: container runtimes block it by default.

A miss is stamped with the number of flushes that it has seen, and each run with its last flush. The executor searches only memtables and
runs that are newer. That is exact however old the look-up is, and does not depend on what is retained in memory.

## Memory

Computed for a billion IDs and 384 MiB:

| design | reads for a new ID |
| --- | --- |
| no filter for large runs | 1.03 |
| whole filters for as many runs as fit | 0.70 |
| the first few words of each block of every filter | 0.23; measured 0.26, with the loading |

The words of a split-block filter are independent, so the last needs no new filter format. Words go to the runs greedily, by reads saved per byte.

Fences had to go too. Interpolation in full pages needs about two reads at five years (estimated). Computing the page from the key needs
1.03, for 4.7% more disk. Old runs keep their fences, so there is no migration that a kill could interrupt.

## Merges

A merge is now a resumable object, and a merge a quarter of its size interrupts it. Flushes earn it credit, so it needs no clock.
At 150,000 IDs a second, growing 100 million IDs by 36%, the slowest block of 3,000 took 50 ms.

The policy is a function of run sizes, so a unit test runs it for five years. Random IDs leave 4.0 unfiltered runs in a shard and are
rewritten 19.7 times, and time-ordered ones 6.1 times. Large runs now merge when newer ones reach a quarter of their size, not three times it.

## The sample for old IDs

It runs before an ACK, so it must not read the disk for every new ID. Judging authors by the full look-up instead would let each pass whole
batches before its suspension. So the sample stays, and omits the runs with imprecise filters, where it protects nothing.

## A billion IDs in a cluster

`pelham-bench run --validators 6 --rate 30000 --duration 30 --link-delay-ms 15 --payload-bytes 128 --random-ids --initial-ids 1000000000`,
with one restart. The validators share the runs through hard links, and one disk of about 90,000 reads a second.

| ledger | p50 ms | p99 ms | memory | restart |
| --- | --- | --- | --- | --- |
| empty, 3 runs | 225-228 | 269-271 | 187 MiB | 0.3-0.5 s |
| a billion, first version, 2 runs | 852 and 2,273 | 6,820 and 9,470 | 698 MiB | 2.8 s, and not ready by the end |

I had planned for the steady state only. An imported index requested no filters until look-ups missed, so the load began with six validators
that each needed 36,000 reads a second, while their filters loaded behind those reads. A restart also executed up to 400,000 IDs again without filters.
Now an import requests its filters, they load in reads of 2 MiB, and a large ledger has a checkpoint every 33,000 entries.

That was not enough. In one further run, with 4 validators on a machine whose load average reached 276, the median was 2.1-3.7 s for the first
7 s, and equal to an empty ledger's from second 12 on: 223 ms, with a p99 of 266 against 263. Three restarts of one validator, 9 s apart, then took
the median to 18 s, and it was ready 23 s after the last. The run cannot tell the shared disk from the shared cores, so the gain of those three
changes is unknown, and the target of a restart in 2 s is missed.

To try next: a disk for each validator; saving the 384 MiB of filter words that are in memory, in place of reading all 1.25 GB; and holding
look-ups back until they are loaded, since up to 192 small reads now queue ahead of each large one.

## The index alone in release 0.2.0

Each row is one run on a busy 32-core AMD EPYC virtual machine.

    cargo run --release -p pelham-storage --example id_index_benchmark -- --order random \
        --imported-id-count 1000000000 --id-count 3000000 --ids-per-second 30000

| IDs before | inserted | CPU an ID | reads an ID | slowest block of 3,000 | peak memory |
| --- | --- | --- | --- | --- | --- |
| 100 million | 36 million, at 150,000/s | 1.5 us | 0.013 | 50 ms | 363 MiB |
| 1 billion | 3 million, at 30,000/s | 3.4 us | 0.26 | 68 ms | 548 MiB |
