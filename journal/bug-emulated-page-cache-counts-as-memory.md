# A lost disk seemed to take 1 GB more memory

**Found by** the [hour's run](cluster-runs-0.8.0.md#fifth-cluster), whose peak was 1,955 MB after a lost disk. We had suspected the allocator or a cache of the validator.

**Cause.** It was the benchmark. `long-run` wipes the same two validators that lose power, and those run on `VolatileFileSystem`, which kept every unsynced write in the process's heap.
A snapshot's IDs are synced only at its end, so the peak grew with the history. On a real file system those bytes are in the page cache.

**Fix.** Beyond 1 MiB for each file, unsynced writes go to an unnamed file, which also ends with the process. So a power loss loses the same data as before.
Writing the oldest changes through would have been shorter, but would have let a missing sync go unnoticed in large files.

**Rerun.** Four validators with `--initial-ids 25000000` at 10,000/s. Validators 1 and 2 are wiped, and only 1 has a later power loss. One run each:

| highest sample, MB | validator 1, emulated | validator 2, the control |
| --- | --- | --- |
| before | 1,920 | 399 |
| after | 465 | 433 |

**Test.** `unsynced_writes_take_bounded_memory_and_end_with_the_process` fails without the fix. `spilled_writes_match_a_model_under_overwrites_truncations_and_syncs` checks the contents.
