# A file with a wrong mode stopped the local scans silently

**Found by** a model tester (`unreadable_file_stops_history_scan`). The history scan missed older damage, and `disk_loss_margin` stayed full.

**Cause.** An [earlier fix](history-scan-skipped-a-height.md) repeated a height after any I/O error that shows no damage, without a limit or a report. The scans of the logs and the IDs do the same.

**Fix.** The history scan repeats such heights after all others. After 25 failed steps of any local scan, the validator logs an error and counts as a lost disk. The other two scans still wait at that file.
Reporting damage was rejected: a pass stops the validator at such an error, which may be a transient `EMFILE`.

**Tests.** `scan_passes_a_height_whose_read_always_fails_and_ends_only_after_reading_it` fails without the fix. A unit test covers the thresholds, and only a variant of the script without damage the margin.

**Cost.** The margin returns 30 s after the last error. If the scan now finds damage elsewhere, the pass [waits at the unreadable file](unreadable-file-stopped-every-start.md).
