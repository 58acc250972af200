# A missing format file of backfilled certificates went unreported

**Found by** a model tester, once, in a run that damaged each kind of file.

**Cause.** Without its format file, only the first segment of a series counts. The start of an ended backfill asked only whether any certificate slot existed.

**Fix.** It compares the number of slots with the snapshot's height.

**Test.** `missing_format_file_of_the_certificates_of_an_ended_backfill_is_found_at_the_start`. It was not run without the fix.
