# Where a validator's memory goes

## Problem

In [the hour](cluster-runs-0.8.0.md#fifth-cluster), the four validators' memory rose by 141, 201, 273 and 124 MB. Invariant 11 forbids growth with the history.

## Method

A scratch build sampled the stack of one allocation in each 256 KiB, and wrote the live samples, `/proc/self/smaps` and mimalloc's statistics every 15 s. It ran `long-run` for 10 minutes, and two validators for 47 million transfers.
[The manual](../docs/internals/long-run.md#memory) has the figures.

## Findings

| part | result |
| --- | --- |
| ID filters | 58 MB at the hour's first window and 211 MB at its last, in the index's benchmark. That covers the whole rise of validators 0 and 3. They stayed under the default limit at 400 million IDs, and under 32 MiB on processes |
| the emulation of power losses | [a bug of the benchmark](bug-emulated-page-cache-counts-as-memory.md), on validators 1 and 2 only. It caused the peak after a lost disk. Its bursts of 175 MB probably explain those two validators' larger rise |
| live heap | about 205 MB with faults and 185 MB without, and level from 10 million transfers to 47 million. The last part to fill is the archive's block cache, after about three minutes |
| the allocator | resident memory is three to four times the live heap. At one time, about 190 MB were pages of small size classes for 50 threads. Without faults it went from 572 and 541 MB to 584 and 583 |

Our wrong guesses were a table for each segment, and a cache of the recovery. The profile shows neither, but it cannot see a few bytes for each height in so short a run.

## Decision

The validator is unchanged.

| option | why not |
| --- | --- |
| smaller filters by default | new random ids would read the disk earlier. A run with 8 MiB [failed](#a-failed-run) |
| a shorter purge delay, or no huge pages | not tried. Both were [chosen](fresh-memory.md) [for speed](huge-pages.md), and the manual asks for 4 GiB |
| leaving the filters out of the verdict | it would loosen the test. `--max-id-filter-bytes 33554432` fills them before the first window, at the price of disk reads |

## Before and after

The fix of the emulation lowered the peaks of validators 1 and 2 from 1,060 and 1,105 MB to 878 and 908, which is that of the other two. The archives' space limited these runs to 11 minutes.
Their second tenth precedes the filling of the caches, so the rise from it was 15 to 50% before and 13 to 60% after. From the third tenth it was 9 to 14% and 6 to 14%, of which the filters take about 45 MB.

**The hour has not run again.** With the default limit, its filters alone still add about 17%.

## A failed run

A third run had `--max-id-filter-bytes 8388608`, at load averages of 130 to 170 on a shared disk. It fell behind from 7 million transfers on, and settled 25,171/s with a p99 of 296 s. Every verdict but that of memory was `BROKEN`.
All receipts and payloads arrived. Its one violation was `validator 1 stopped at height 0 of 13018`: that validator was still catching up after its power loss, and its log shows it ready eight minutes after its start.
The ID look-ups took three times the CPU time of the profiled `long-run`, so we suspect their disk reads. That was not isolated. Validator 3's memory went from 686 MB in the third tenth to 771 in the last, during that backlog.
