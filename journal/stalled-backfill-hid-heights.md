# A stalled backfill hid up to 255 heights that it had

**Found by** a model tester (`snapshot_procedure_loses_surviving_history`).

**How it showed.** After `restart-network --accept-lost-history` with height 365 lost, a look-up at height 295 failed. With height 130 lost, block 1 was unavailable.

**Cause.** A backfill serves only what it has saved, and saved every 256 heights. One that can never finish never saved the rest. A restoring pass had the same gap.

**Fix.** Both save once no block has arrived for 2 s.

Up to 15 heights in the span of the lost one stayed missing until [a later fix](bug-backfill-skips-the-span-of-a-lost-height.md).

**Test.** `stalled_backfill_serves_the_heights_that_it_has_written`. The restoring pass got its test in 0.6.0, `stalled_restoring_pass_serves_the_heights_that_it_has_written_and_resumes_after_a_power_loss`. **Cost.** At most one more save in 2 s.
