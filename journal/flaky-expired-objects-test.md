# The test of expired objects could lose a payload

**Found by** a model developer: `expired_objects_lower_the_margin_and_are_restored_from_the_peers` timed out once on a busy machine. After the last restart a validator logged `lost_batch_count=3` until the end.

**Cause**, inferred from that log. The test deletes four of six archives, which is beyond f + k. A batch needs only four chunks, so one that validator 4 or 5 had missed was really lost.
The others then exclude it from `/readyz`, but after a restart they confirm that again, and the test had left one peer stopped.

**Fix.** The test first waits until those two have repaired every missed chunk. No limit changed.
