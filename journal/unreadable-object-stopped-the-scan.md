# One unreadable object stopped the archive's scan

**Found by** a model tester (`unreadable_object_stops_scan`), with one inverted byte on MinIO's disk, and with a 403 for one object.

**How it showed.** The object was never restored, an object that was deleted later was never found, and `archive_error` reported an outage.

**Cause.** After a failed read, `ReadLimiter` refuses all reads for 500 ms. The scan's read of a control object followed at once, got that
stored failure, and took it for an outage. The tests of the scan used `MemoryBackend`, which has no limiter.

**Fix.** The scan's reads use `probe_range`, which always sends its request. The scan has one thread, so it needs no limiter.

**Test.** `scan_finds_an_offline_object_and_a_later_deleted_one`, with the S3 server. **Cost.** The scan no longer tells the limiter of an outage,
so the first reads of one wait for their own timeout.

**The first fix caused two bugs,** which a model tester found. The limiter had also hidden how weak the control read was. On a path that drops large
packets, its one byte arrived, so a stalled download was no outage and `disk_loss_margin` stayed full. With 80% of downloads refused, one of several control objects
was usually readable, so an intact segment was marked lost. Now a timeout is always an outage, and a segment is marked only after 11 failures in a row, between which
one control object always succeeds. `scan_takes_stalled_and_flaky_downloads_for_an_outage` shows both. One object whose download always hangs therefore [stopped the scan](stalled-object.md) until 0.6.0.
