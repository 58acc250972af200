# Damage to a history segment moved to the archive unnoticed

Its open cases are closed by [verified moves](verified-moves.md).

**Found by** a model, as a limit of the [history scan](unscanned-history.md). The objects got valid checksums, so only a read, a pass or an audit found the damage, and `disk_loss_margin` was too high.

**Cause.** Before a move the archiver verified a log segment's records, but only a history segment's length.

**Fix.** `find_history_damage` reads each height that has data in the segment, unless it is restored. It opens its own read-only view, so it also covers the moves before a start on a full disk.
The upload of a history segment now reads through the page cache, as the verification does. Otherwise it could copy damage that the cache hides. No test covers that.

**Tests.** `history_segment_with_damage_after_its_last_scan_is_reported_and_moves` fails without the fix. Two more cover the segments' ends, and damage that is already restored.

**Not covered.** A height whose verification needs an archive object that is unreadable in [three attempts](timeout-skipped-a-verification.md), and the rest of the segment after four such heights. The move logs a warning and goes on, because a pass waits for the moves.
As for a log segment, a crash between a move and its report forgets the damage.
`known_issue_history_damage_moves_unreported_if_its_verification_cannot_read_the_archive` and `known_issue_history_damage_is_unreported_after_a_crash_that_follows_its_move` show both.

**Cost.** Each history segment is decoded once more. Its first height usually starts in the previous segment, which costs one read of the archive.
So `sequential_reads_take_few_round_trips_and_a_single_read_stays_small` now starts its count after the moves, with the same limits.
