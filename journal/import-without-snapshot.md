# A network restart declared payloads lost that the archive held

**Found by** a model tester, with the reproduction script `network_restart_ignores_archived_chunks`. Five of six disks were lost, the archive was intact, and every payload counted as lost.

**Cause.** The import covered only the heights below a snapshot. After a network restart an empty disk executes from the genesis, and has none.

**Fix.** The import also runs up to the highest height whose repair from the peers has failed, and resumes every 5 s. That covers a restored backup too. A height that it restores stops counting as lost within 10 s.

**A first fix was incomplete.** It waited until a height was proven unrecoverable, which one absent validator prevents, and it ended at an empty mount point.
A second model tester showed that with the scripts `absent_validator_blocks_import` and `late_mount_ends_import`.

**Test.** `archived_chunks_are_restored_for_heights_that_were_executed_without_a_snapshot`. It uses a new parameter, so only the script failed without the fix, and only the scripts cover the loop. `unrecoverable_batches_stop_counting_as_lost_once_every_possible_holder_has_answered` checks its trigger.

**Cost.** The validator logs such payloads as lost, and may be ready, before the import has restored them. The import reads all of its archived logs once for each new highest failed height, as long as a batch up to it lacks its chunks.
