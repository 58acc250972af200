# A failed write of `timing.json` counted as saved

**Found by** a model tester, from the code. After a disk fault during `timing set`, the next start used the old timing.

**Cause.** `save_timings` recorded the content before the write, and wrote only at a configuration change.

**Fix.** A failure clears the record, and the newest timing is written again after 5 s. That costs one log line per attempt.

**Test.** `failed_write_is_retried_without_a_configuration_change`.
