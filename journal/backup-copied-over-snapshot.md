# A backup that was copied over a newer directory made every start panic

**Found by** a model tester (`backup_copied_over_directory_panics`). The directory had loaded a snapshot after the backup. Each start aborted with an overflow, and logged that a restart is safe.

**Cause.** The backfill's files stayed, and gave a base height above the backup's checkpoint.

**Fix.** The start refuses that directory, and says to restore the backup into an empty one. Treating it as damage was rejected: the rebuild would delete history, and replay a mixture of two logs.

**Test.** `backup_that_is_copied_over_a_store_with_a_later_snapshot_is_refused` fails without the fix. **Cost.** One more read of a small file at each start.
