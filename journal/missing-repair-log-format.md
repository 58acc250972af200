# A missing format file of the repair log went unnoticed

**Found by** a model tester, with the reproduction script `missing_repair_log_stays_ready`. The validator was ready with a full margin, and none of its repaired chunks was readable.

**Cause.** Without a saved progress, a missing log was taken for one that had never been created.

**Fix.** That holds only while the file of locations is empty too. Otherwise the files are set aside, and the repair starts again.

**Test.** `missing_format_file_is_found_before_the_first_saved_progress` fails without the fix. The script and its control pass.

**Cost.** None.
