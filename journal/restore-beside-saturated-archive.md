# A restore stopped while the load saturated the archive

**Found by** a model tester, who reproduced this documented limit without a script.

**Cause.** The backfill, the import and the repair wait while the directory is near `max_hot_bytes`, so that they cannot fill the disk. If the load alone outruns the archive, that never ends,
and the validator stays a lost disk.

**Fix.** If 10 s of waiting have not shrunk the directory, they run for 10 s. That needs a working archive and a disk that is half free, so an outage still pauses them.

**Test.** `restoration_runs_beside_a_saturated_archive_only_while_the_disk_has_space` tests the rule alone. No process was run against a saturated archive.

**Cost.** The directory, which exceeds its limit then anyway, grows faster.
