# Plain load moved the log that a restart needs

**Found by** a model tester, with the reproduction script `outage_blocks_restart_after_load`. On a disk with little free space, a validator that was never behind could not restart during an archive outage.

**Cause.** The [fix for a catch-up](catch-up-fills-disk.md) took any log with more than eight unsealed segments for one. Under load the last 100 heights fill more.

**Fix.** Such segments move only if they precede the batches of the last 64 executed heights. On a validator that keeps up, those batches precede the replay position, so nothing qualifies.

**Test.** `no_unsealed_segment_of_a_store_that_keeps_up_may_move`. Only the script was run without the fix.

**Cost.** A catch-up keeps the batches of 64 heights on a nearly full disk, where it kept five segments.
