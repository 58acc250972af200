# An unmounted archive passed for a lost or a new one

**Found by** model testers, with the reproduction scripts `audit_unmounted_archive` and `stale_probe_admits_unmounted_archive`. That the scan marked segments as lost was a documented limit.
The audit called an intact ledger invalid. And after one start before the first mount, 63 segments later moved into the empty mount point.

**Cause.** An absent object was damage wherever it was looked for. Only the archiver asked whether this was the right archive, and it accepted the object `probe`, which it had itself written to the mount point.

**Fix.** Every reader confirms damage: it checks that the archive has the probe or the newest object of some series, and reads again. Otherwise the archive is unavailable.
Once a segment has moved, the probe's name has a generation of the catalog. The archiver checks again after its uploads. A holder with an unmounted archive thus no longer denies having a chunk.

**Test.** `unmounted_archive_is_an_outage_and_no_loss`, which fails without the confirmation. `a_copy_hides_no_chunk_of_an_object_that_returns` removed all objects to cause a loss, and now keeps the probe.
The scripts and their controls pass.

**Cost.** Two more `HEAD` requests for each move. The object that confirms a total loss has a new name, which `archive_error` gives.
