# The history scan skipped a height after a transient error

**Found by** a model tester, who read the code. Damage at a height stayed unreported until the next scan if its read failed once for another reason.

**Cause.** `HistoryVerifier::verify_heights` advanced before it verified. The scans of the logs and of the ID chain advance afterwards.

**Fix.** The height is repeated after an I/O error or an archive failure that shows no damage. After damage the scan still advances, because a pass covers that height.

**Test.** `scan_repeats_a_height_after_a_transient_read_error` fails without the fix.

**Cost.** A scan that needs an archived summary waits at that height for the end of an outage.
