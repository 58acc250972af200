# Leads in storage that were no bugs

Model testers raised these by reading. Each was checked by reading too, and the last two on real processes.

| lead | finding |
| --- | --- |
| a damaged `archive.catalog.copy` | the archiver's first step [replaces it](catalog-copy-not-replaced.md). Only `EIO` on the first copy was [a bug](unreadable-sectors.md) |
| a peer's state in `disk_loss_margin` can be 12 s old with 120 validators | true, and documented. A stopped peer counts as lost at once, and the procedure waits for the replaced validator's own `/readyz`, which is not polled |
| after `restart-network`, an empty disk executes from the genesis | true, and now documented. It is part of the quorum, and its peers have no snapshot to offer until a new certificate exists, which may need its vote. It votes meanwhile, and a backfill would execute the same blocks |
| at 2 Mbit/s a snapshot download receives 3.4 times its bytes (measured by a tester) | overdue pieces are requested again. Late responses count, so it ends. A validator needs 1 Gbit/s |
| the archiver after a second damage | 16 rounds damaged two or three local files or objects twice each, while segments moved. Moves went on, and each audit passed after one or two restarts |
| damage to both the ID index and the ID chain | it was restored in each of nine cases, with and without an archive and a backfill. That the start then needs the archive [stays open](damage-at-checkpoint.md) |
