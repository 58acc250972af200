# Failed syncs discarded intact logs

**Found by** a model tester, on real processes. A review had listed the case of failed reads as a known issue.

**How it showed.** For 5 s, each sync of a file failed with `EIO` on three of six validators, as on shared storage that cannot write. Their supervisors restarted them.
Once the disks worked, all three were recovering from an incomplete log, and nothing settled without `restart-network`. With `ENOSPC` they resumed.

**Cause.** A start took two `EIO` in a row on a log's file for an unreadable sector, and replaced the logs. But opening a log also writes and syncs it, and the error does not tell which call has failed, or whether the whole disk has.

**Fix.** After an I/O error on a log, the start writes and syncs a new file, and then reads the log's file. Only if the first succeeds and the second fails does it replace the logs. Otherwise it stops and keeps them. That replaces the second replay.

The logs of repaired chunks and of the backfill had the same mistake, and reported intact segments as damaged. So the file system no longer reports a failed sync or direct write as a media error, for any file.

**Tests.** `failed_sync_or_direct_write_is_no_data_loss`, `failed_syncs_stop_a_start_and_keep_the_logs` and `failed_reads_keep_the_logs_while_the_disk_cannot_write_either` failed before. `unreadable_sector_in_any_file_of_the_logs_stops_no_start` still passes.

**Cost.** One transient read error now stops a start, which the supervisor repeats. An unreadable log costs one more read of its segment, and one replay less.
