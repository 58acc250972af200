# An unreadable file and older damage stopped every start

**Found by** a model tester (`unreadable_file_stops_every_start`), in the [fix of the history scan](unreadable-file-stopped-the-history-scan.md). The validator exited 1 s after each start, and named a readable file.

**Cause.** The scan now reported the damage, and the pass then read the segment with the wrong mode. The runtime treats each `StorageError::Io` of a pass as a failed write. The errors of a segmented file named only its series.

**Fix.** If the read of a block fails without showing damage, the pass saves its progress and returns `BlockReadFailed`, which the runtime retries each second. A permission error names the segment.

**Tests.** `pass_distinguishes_a_failed_read_from_a_failed_write_and_resumes_at_its_height` and `permission_error_names_the_segment` fail without the fix.

**Cost.** The pass ends only once the file is readable. Any other I/O error of a pass, such as one of the ID index or the repair log, still stops the validator, as in 0.5.0.
