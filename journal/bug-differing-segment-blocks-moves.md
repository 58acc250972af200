# A segment that differs from its object blocked every move

**Found by** a model tester, on real processes.

**Symptom.** A backup from before the first move was copied over a data directory, and started with `--recover`. No segment moved again, so the directory grew past `max_hot_bytes`.
Chunk repair pauses at that limit, so the validator stayed unready. No data was lost, and the same backup in an empty directory became ready.

**Cause.** The newer catalog stayed, and listed the segment that was incomplete in the backup. Each step first compares such a segment with its object. It failed there, before it reached any other segment.

**Fix.** The archiver reports the difference once for each start, keeps that segment, and goes on with the others. Deleting it was rejected: reads prefer the local file, and the restored ledger's records refer to its bytes.

**Test.** `backup_that_is_copied_over_the_directory_blocks_no_move` fails without the fix. **Cost.** Each such segment stays local, and delays the moves by up to 10 s after each start.
After repeated copies over one directory under a limit of 4 MiB, a validator took up to 77 s to become ready, and kept up to 11 MiB. Replace the directory instead.
