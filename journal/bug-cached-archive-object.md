# A lost archive object was never restored while its blocks were cached

**Found by** a model tester. Release 0.7.0 did not have it.

**How it showed.** An archived log object was deleted after any read of it. The validator logged the loss, restored nothing, and reported ready with no lost segment. One validator after another lost the object in this way, each time with
a full `disk_loss_margin`. After a restart, the payloads were gone for good.

**Cause.** The scanner only makes a lost segment's heights suspect, and the scrubber decides by reading them. Its reads came from the 64 MiB block cache, so they were intact. The segment was then marked as restored, and never probed again.
One validator's restoration reads those heights from all others, and so fills every cache.

**Fix.** A new loss raises the cache's generation, which is part of each key. A download keeps the generation of its start, so one that is in flight cannot put a block back.
Keeping lost segments out of the cache altogether would have made each read of a partly lost one download its read-ahead again.

**Test.** `lost_object_whose_blocks_are_cached_is_restored` in `crates/archive/tests/archive/restoring.rs`. The earlier tests had missed it because each reopened the store between the reads and the loss.
