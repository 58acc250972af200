# No scan covered the history files

**Found by** a model tester, as a lead. A changed byte of `store.history.records` stayed unnoticed until a read, also across restarts.

**The promise.** The documents promised no such scan. But `disk_loss_margin` counts a validator as lost "while it has damage", and a height's summary and record are the only way to its chunks. So the margin was too high.

**Cause.** The scans covered the logs and the IDs.

**Fix.** `HistoryVerifier` reads the executed and the backfilled heights, newest first, until all three files are archived. It pauses while a pass is due, because each report during a pass causes another.

**Tests.** `damaged_record_is_restored_without_a_read` fails without the fix. `scan_finds_damage_in_each_history_file` also shows that the other scans miss that damage.
`read_of_an_empty_block_restores_its_damaged_record` now damages the file after the scan, so that it still depends on the read.

**Cost.** Up to 5 MiB/s of buffered reads after each start, and weekly. A local record with an archived summary, or a local blank slot with an archived record, needs a read of the archive.

**Not covered** until 0.6.0: [damage between the last scan and a segment's move](history-damage-before-move.md).
