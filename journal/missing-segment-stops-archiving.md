# A missing segment stopped the archiving, and a truncated one moved unnoticed

**Found by** a model tester, with the reproduction script `missing_segment_stops_archiving`.

**Cause.** The catalog lists a prefix of each series, so the archiver retried the missing file for ever. An upload compared the object with the file, and never looked into the file.

**Fix.** Before an upload, a log segment's checksums and another segment's length are verified, and damage is reported. The segment still moves, because its other records may hold the only
copies of some chunks. A missing one is listed without objects. Waiting for the restoration instead would deadlock, since that waits for the archiver's backlog.
The content of a history segment is not verified: it holds no chunks, and a later read reports it.

**Test.** `damaged_segment_is_reported_and_does_not_stop_the_moves`, which fails without the report. The script shows the bug on 0.3.0, and passes now, as does its control.

**Cost.** Each log segment is read twice. A missing one causes a second pass, when the scan finds no object.
