# A network restart declared payloads lost that the archive held

**Found by** a model tester, with the reproduction script `network_restart_ignores_archived_chunks`. Five of six disks were lost, the archive was intact, and every payload counted as lost.

**Cause.** The import covered only the heights below a snapshot. After a network restart an empty disk executes from the genesis, and has none.

**Fix.** The import also runs up to the highest height whose payload the peers cannot provide, whenever that height rises. That covers a restored backup too. A height that it restores stops counting as lost within 10 s.

**Test.** `archived_chunks_are_restored_for_heights_that_were_executed_without_a_snapshot`. It uses a new parameter, so only the script failed without the fix, and only that covers the trigger.

**Cost.** The validator logs such payloads as lost, and may be ready, before the import has restored them. The import reads all of its archived logs once for each new highest lost height.
