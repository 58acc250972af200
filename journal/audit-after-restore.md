# An audit resumed above a restored backup

**Found by** a model tester, with the reproduction script `audit_resumes_after_restore`. The resumed audit never read the heights that were written again, and counted certificates that were gone.

**Cause.** A restore was recognized only by the checkpoint's height and by the last batch record. On an idle ledger both were as before.

**Fix.** Each record has a random number of the start that wrote it. An audit resumes only if its last height still has the same one.
A fingerprint of the log's end was rejected: an idle log can get the same records at the same positions.

**Test.** `an_audit_does_not_resume_at_a_height_that_was_written_again` fails without the fix. An older test resumed across a restore, and now takes its state afterwards. The script and its control pass.

**Cost.** 8 bytes a height.
