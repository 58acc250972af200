# An archive that refused every read passed for a lost one

**Found by** a model tester, with the reproduction script `read_outage_marks_archive_lost`. A proxy answered each `GET` with 503 and passed `HEAD`. The scan marked the segments as lost, and a pass began.

**Cause.** Three failed reads count as a loss, for the sake of offline storage classes, if the archive answers. That was checked with `HEAD`.

**Fix.** Before and after those reads, a read of the probe or of some series' newest object must succeed.

**Test.** `archive_that_lists_its_objects_and_refuses_every_read_is_an_outage_and_no_loss`. Only the script was run without the fix.

**Cost.** If every object has gone offline, that is an outage until the next segment has moved.
