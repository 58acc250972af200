# An attempted rollback erased the store

**Found by** a model tester, with the reproduction script `rollback_erases_ledger`. Six validators whose disks had each been replaced once were upgraded from 0.2.0 to 0.3.0,
and 0.2.0 was started once more. It deleted `store.*` on all six before it failed, and the ledger was gone.

**Cause.** 0.3.0 appended a field to the history records and raised no version that 0.2.0 reads first. So 0.2.0 took the records for damage and discarded the store,
with the backfilled history and the repaired chunks, which no local log holds.

**Fix.** The version of `owner` is now that of the whole directory. A start raises it to 2 before it writes anything else, apart from moving segments off a full disk.
0.2.0 and 0.3.0 read that file before the store, and refuse version 2. 0.1.0 knows no `owner`, and refuses the version of the ID index's manifest or a record of the log.

- A new checkpoint version would not do, because `store.damaged` is read before it.
- An `epoch` file that always exists would stop 0.2.0 even before it contacts a peer. Operators and tools take that file's existence for a finished committee change, so that was dropped.
  An old program can thus still store a verified later proof in `epoch`, and erase the share that it makes obsolete, if a peer that was also rolled back presents one.
- Nothing can protect a directory that 0.3.0 wrote, and this release has not opened, from 0.2.0.

**Test.** `crates/cli/tests/directory_owner.rs` kills each upgrade as soon as `owner` has changed, and later stops a finished one. Its ignored tests then run the three released programs
on all six directories and compare every file. All its tests fail with the program of 0.3.0 in place of today's. The script and its control pass.

**Cost.** One small write at the first start. There is no way back from the first start on.
