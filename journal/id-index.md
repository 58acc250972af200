# The transfer ID index

## Problem

Every validator must prove that each ID is new, for ever. The project's earlier survey, at 20 million keys, measured 4.7-8.6 us of CPU a key
for `fjall` writes, 3.1-3.3 us for its sorted ingestion and 2.8-4.8 us for RocksDB; they were not rerun. At 30,000
transfers a second, 3 us is 90 of a validator's 266 ms. The targets were 0.2 us for time-ordered IDs and 1 us for random ones, 500,000 IDs a second,
300 MB and a restart in 1 s at 200 million IDs, and 20 MB at 2 million.

All figures come from a shared machine, at load averages from 8 to over 100.

## Roofline

| operation | CPU |
| --- | --- |
| direct write, direct read | 0.10, 0.07 ms a MB |
| buffered write, buffered first read | 4.7, 1.3 ms a MB |
| direct read of one page | 34 us (69 us elapsed) |
| first touch of fresh memory | 3.3 ms a MB |

So buffered runs would cost 0.12 us for each write of a 26-byte entry, and all runs use direct I/O. 300 MB allows about 10
filter bits an ID, hence 1% false positives and 0.34 us of disk reads: a third of the budget for random IDs. That
leaves room for only one large run on each look-up path, which the merge policy enforces.

## Design

One tree, sorted by AES(id), serves both kinds of ID. A separate tree in ID order for time-ordered IDs was considered and
not built: a debtor could leave it with one large ID, so the random path must be fast anyway. Per-debtor ID ranges give
time-ordered IDs their shortcut. Uniform keys let a merge bucket-sort slices and fill its filter sequentially.

## Changes, one at a time

| change | time-ordered, us an ID | random, us an ID | kept |
| --- | --- | --- | --- |
| first version, 20 million | 0.38 | 1.21 | |
| prefetch by plain loads, one AES call an ID | 0.44 | 1.29 | no |
| first version, 12 million, under `perf` | 0.48 | 1.32 | |
| batched AES and prefetch instructions, in the writer and the flush | 0.30 (writer 0.28 to 0.12) | 0.89 (writer 0.98 to 0.54) | yes |
| linear instead of binary search of a page in merges | 9.4% of the profile to 2.8% | 5.5% to 3.1% | yes |
| reading the memtable sequentially before a flush | 9.6% of the profile to 9.3% | 3.5% to 3.7% | no |
| huge pages for the whole heap, 15 million | 0.26-0.27 to 0.24-0.27 | 0.78-0.82 to 0.81-0.84 | no |
| memtables of 32, 64, 128 Ki entries, 6 million | 0.35, 0.31, 0.25 | 0.82, 0.69, 0.58 | 128 Ki |

The next two changes went in together, with 2,048 instead of 4,096 sort buckets. The first affects only
unprobed runs and the second mostly probed ones, so the columns separate them approximately.

| change | size | CPU, us an ID | other effect |
| --- | --- | --- | --- |
| no merge of unprobed root runs shortly before a split (time-ordered) | 15 million | 0.25-0.26 to 0.21-0.22 | 74-79 to 57 bytes written an ID |
| | 200 million | 0.38 to 0.28 | 112 to 85 bytes |
| each filter in its own mapping, with huge pages (random) | 15 million | 0.60-0.67 to 0.67-0.69 | 79-94 to 64 MB |
| | 200 million | 1.45 to 1.23 | 404 to 328 MB |

Wrong guesses: that independent loads would overlap without prefetch instructions, and that the allocator would reuse
freed filters well.

## Validators merge in lockstep

120 processes at 30,000 IDs a second took 0.19 us (time-ordered) and 0.38 us (random) an ID, and 14 and 17 MB each, for
600,000 IDs. But they flushed and merged at the same moments, and in the random run one process's blocks had a p99 of 92 ms against a median of 0.7 ms. Each process now
draws its own split threshold. That change was not measured with 120 processes. Checkpoints should be staggered too.

## Result

At 20 million the index takes 0.26 us (time-ordered) and 0.88 us (random): 11 and 3 times less than the best surveyed figure.
It meets the restart target. It misses these:

- Time-ordered IDs take 0.26-0.28 us from 20 million up. The writer's share is 0.11 us.
- At 200 million random IDs it takes 1.23 us and 328 MB, at 483,000 IDs a second. Filters are 267 MB.
- At 2 million, one run of three with random IDs took 25 MB.
- At 1,000,000 time-ordered IDs a second, one block of the 200 million run took 5.1 s. Other benchmarks were
  loading the disk, so the task queue probably filled.

A ribbon filter for the largest runs would cut both the memory and the false positives. It was not tried.
