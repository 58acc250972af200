# The audit passed a short history without either checkpoint file

**Found by** a model tester, as the remainder of [an earlier fix](audit-missing-manifest.md). Without `store.ids.manifest` and `store.checkpoint`, a history of up to 4,096 heights passed.

**Cause.** A validator that stopped before its first checkpoint left the same files.

**Fix.** A start without a checkpoint writes the initial state to `store.checkpoint`, so every history has that file. A copy of height 0 requires no manifest.
The audit exits with 3 for a history that has neither. It does not exit with 1, because a release up to 0.4.0 can have left that directory intact.

A real checkpoint at height 0 was rejected: it would bind a directory of 0.1.0 to a validator before the check of its owner.

**Test.** `a_short_history_does_not_pass_without_its_manifest_and_the_copy_of_the_checkpoint` was the expected failure.

**Cost.** One synced file at a first start, in the existing format. A directory that an earlier release left before its first checkpoint needs a start before its audit.

A [marker file](initial-checkpoint-copy-broke-rollback.md) has since replaced the copy of height 0.
