# A new repair log inherited the lost segments of the old one

**Found by** a model tester reading `Repair::open`.

**Cause.** Damaged repair files were deleted, and the next log reused the segment numbers. Those that were marked as replaced stayed so: the scan skipped them, and their chunks counted as lost at once.

**Fix.** A store that opens without a repair log forgets that series' marks. The damaged files are set aside, and the chunks count as lost until they are repaired.

**Test.** `new_repair_log_inherits_no_lost_segments`, which fails without the fix.

**Cost.** None.
