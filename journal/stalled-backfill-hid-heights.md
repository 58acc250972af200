# A stalled backfill hid up to 255 heights that it had

**Found by** a model tester (`snapshot_procedure_loses_surviving_history`).

**How it showed.** After `restart-network --accept-lost-history` with height 365 lost, a look-up at height 295 failed. With height 130 lost, block 1 was unavailable.

**Cause.** A backfill serves only what it has saved, and saved every 256 heights. One that can never finish never saved the rest. A restoring pass had the same gap.

**Fix.** Both save once no block has arrived for 2 s.

**Still open.** Headers are requested in spans of 16, so up to 15 heights before the lost one stay missing: `known_issue_backfill_misses_the_heights_that_share_a_span_with_a_lost_one`.
I designed a split of the stalled span, and did not build it: a short span without a certificate needs f + 1 peers, so one outage of a sole survivor could stall a backfill for good.

**Test.** `stalled_backfill_serves_the_heights_that_it_has_written`. The restoring pass got its test in 0.6.0, `stalled_restoring_pass_serves_the_heights_that_it_has_written_and_resumes_after_a_power_loss`. **Cost.** At most one more save in 2 s.
