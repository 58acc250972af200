# The import took an absent object for the end

**Found by** a model tester, with the scripts `import_stops_at_expired_objects` and `import_skips_late_objects`. After five of six disks were lost, payloads counted as lost although the archive held their chunks.

**Cause.** The import probed keys. One absent `generations/N` ended the list, four absent segments ended a generation, and its cursor never returned to an absent or damaged segment.
The code had two related faults: one unreadable object blocked all later segments, and a segment's absence was cached under its file name, which other generations share.

**Fix.** Each pass lists the archive, and `archive.import` holds the completely imported segments instead of a cursor. A segment is read again, with exponential backoff, if it or the one that its records refer to
was damaged or unreadable. The import has its own block reader. Every release with an archive has documented `s3:ListBucket` as required.

**Tests.** `segments_after_expired_objects_are_imported`, `generations_after_an_absent_or_unreadable_one_are_imported`, `segments_that_arrive_late_or_in_parts_are_imported` and
`unreadable_segment_blocks_no_other_and_is_retried_with_backoff` fail without the fix. Both scripts pass.

**Cost.** `archive.import` has version 2. Each release ignores the other version, and imports again. While payloads are lost, a pass sends at least three requests for each generation every 5 s,
and reads each newly archived segment once. A pass caches up to 64 MiB. The segment after an unreadable one is not imported either, if its records refer to that one, until that is readable or deleted.
