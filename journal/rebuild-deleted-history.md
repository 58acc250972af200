# A rebuild deleted what the log cannot reproduce

**Found by** a model tester, with the reproduction script `rebuild_after_restored_object`, and by reading the code after `rollback_erases_ledger`. A validator had restored a lost archive object.
One flipped bit in `store.ids.manifest` then made it delete the restored copies and the repaired chunks, replay its log into the lost object, and fail at every start.

**Cause.** There was one answer to any damage in `store.*`: write `store.damaged`, and at the next start delete all those files. That was right in 0.1.0, whose log held everything.
Snapshots and restoration later put the only copies of some heights there. The marker was also obeyed unchecked, so a common restart could fire mistaken ones together.

**Fix.** Damage that a read finds needs no rebuild any more ([local damage](local-damage-ignored.md)). A store that cannot open tries three steps in `rebuild.rs`:

1. Compute the ID index from the ID chain, which is verified against the checkpoint first. `store.checkpoint` is a new copy of the checkpoint, because the original is in the index's manifest.
   It is written before the manifest, and made equal to it before a start truncates the history, so it is never ahead of the files. No history, archive or peer is needed.
2. Return to the snapshot, whose ledger the finished backfill has, and execute the log from there.
3. Return to height 0.

Repaired chunks stay in use in all three, because sequence numbers belong to the ledger. They are set aside with a replaced log, whose successor may follow a network restart.
Backfilled and restored files that cannot stay are renamed, with a copy of the catalog, since a renamed series is forgotten. A replay that meets a lost object replaces the log.
An inherited `store.damaged` only starts a pass or the first step. It is never written again, because 0.1.0 obeys it before it checks any version.

**Rejected.** Checking each mark again before a full rebuild: errors carry no location, and a true one would still have deleted the files.
Deleting `damaged-*` automatically: the validator cannot know that the peers' copies are complete for a ledger that was abandoned.

**Not covered.** Step 3 does not read the files that it has set aside. If every validator needed it at once, an operator would have to rename them back.

**Tests.** `damage.rs` in the tests of `execution` and `archive`, with a power loss at each operation of step 1. Those of the first two steps fail when only the third remains.
`random_damage_is_restored_across_power_losses` damages any two files; a run of 400 s with further seeds found nothing. The script shows the bug on 0.3.0, and passes now, as does its control.

**Cost.** One more small file and two fsyncs for each checkpoint, on the background thread.
