# A validator counted as complete while it reported a lost segment

**Found by** repeated runs of the tests on busy cores. `expired_objects_lower_the_margin_and_are_restored_from_the_peers` failed in 4 of 32: one `/status` had `lost_segment_count` above 0, and the validator itself as repaired.

**Cause.** `/readyz` failed for a lost segment, but the completeness that a validator advertises for `disk_loss_margin` considered only damaged heights and chunks.
The heights can be cleared a scan step before the segment is. In the failed run they probably were cleared wrongly, by [reads from the cache](bug-cached-archive-object.md).

**Fix.** A validator is incomplete while it counts a lost segment. `/status` also reads that count before the readiness, so that a loss between the two reads cannot show a ready validator with a lost segment.

**Test.** `a_validator_is_incomplete_while_it_reports_a_lost_segment` in `crates/sync/tests/sync/repair.rs`. With this fix and that of the cache, the first test passed 50 of 50 runs under the same load. I did not measure either fix alone.
