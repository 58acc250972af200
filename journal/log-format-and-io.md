# The log: I/O mode, and torn writes against damage

## Problem

The frame thread syncs 15-40 times a second before it sends anything. On one machine 120 validators do that on one
disk, with 266 ms of CPU a second each.

## I/O mode

A C program ran 120 processes that each wrote and synced 200 KB every 50 ms (491 MB/s). One 2.5 s run each, on a shared
but then nearly idle machine, with ext4 without a journal.

| option | p50 ms | p99 ms | CPU us a sync | kernel cores, whole machine |
| --- | --- | --- | --- | --- |
| buffered | 1.34 | 3.01 | 707 | 2.11 |
| buffered, `fallocate` | 0.56 | 2.08 | 291 | 1.10 |
| direct | 0.52 | 1.35 | 96 | 0.56 |
| direct, watermark | 0.64 | 1.75 | 118 | 0.56 |
| direct, `fallocate` | 0.42 | 1.34 | 70 | 0.44 |
| direct, `fallocate`, `O_DSYNC` instead of `fdatasync` | 0.44 | 1.95 | 70 | 0.42 |
| direct, over blocks written in advance | 0.36 | 0.92 | 67 | 0.50 |
| **direct, `fallocate`, watermark** | 0.44 | 1.43 | 85 | 0.46 |

Buffered writes pay for fresh page-cache memory: 4.7 ms of CPU a MB, against 0.10 ms for direct writes. The buffered
`fallocate` row ran second and may have reused pages that were already touched, so its gain is doubtful. Writing blocks in advance is the
fastest but doubles the bytes written, and the disk's limit is 1.48 GB/s. At that limit syncs of 1 MB took 71 ms (p50).

The real log (`log_benchmark`, 120 threads) takes 271-311 us a sync, and 457 us under `perf`, at load averages of 44-64. The
C program took 120 us under that load. Copying and hashing are about 12% of the profile, and most of the rest is the
kernel's scheduling and locks. The remaining gap is not explained: the benchmark uses threads rather than processes,
reserves 8 MiB at a time with `KEEP_SIZE`, and includes creating the logs. Those were not measured separately.

## Torn or damaged

Truncating synced votes would let a validator equivocate. Calling a torn write damage would make every validator
recover after a common power loss. Both errors matter.

| option | verdict |
| --- | --- |
| truncate at the first bad checksum | silently drops synced data |
| a later valid group proves that the bad one was synced | used; needs no I/O, but says nothing about the last group |
| a second synced write for each group | exact, but doubles the syncs; not built |
| call a bad group torn only if it has a zeroed sector | depends on how a drive tears; not built |
| an unsynced watermark file, overwritten after each sync | used; 15-22 us a sync; also detects a lost last segment |

Groups are page-aligned so that no write can tear synced data, which wastes 2 KB a sync on average. Checksums are
salted because the search for a later group reads clients' payloads.

A process that restarts after a failed `fdatasync` can read data that is cached but will never be written. So opening
rewrites the last group unless the watermark covers it. Removing that step, or the search for a later group, each
fails one test.

## Figures of release 0.2.0

Each row is one run on a busy 32-core AMD EPYC virtual machine, whose disk sustains 1.48 GB/s or 18,000 small syncs a second.

    cargo run --release -p pelham-storage --example log_benchmark -- --log-count 120 --group-bytes 200000 --tick-ms 50

| logs | group | interval | append and sync, p50 | p99 | CPU a sync |
| --- | --- | --- | --- | --- | --- |
| 120 (three runs) | 200 KB | 50 ms | 0.6-1.1 ms | 6.5-11 ms | 0.3 ms |
| 1 | 5 MB | 50 ms | 4.6 ms | 13.5 ms | 2 ms |
