# An archive outage was reported long after its end

**Found by** a model tester (`deferred_checks_prolong_outage`), in the [fix for stalled objects](stalled-object.md). With 5% of the downloads timing out, a validator counted as a lost disk for at least 100 s after an outage, and 0.5.0 for 10 to 30 s.

**Cause.** Each step of a general outage deferred one more check, up to 256. The outage was reported until all had succeeded, and each timeout doubled the delay of the others, up to 30 s.

**Fix.** The deferred checks are reverted, with their two tests. The cursors wait at a failed object, as in 0.5.0.
A shorter delay was rejected, because the queue would still take 256 checks. Deferring only while the archive answers a control request fails for an outage that affects only downloads.

**Test.** `scan_reports_the_end_of_a_long_outage_despite_occasional_timeouts` fails with the deferred checks. `known_issue_stalled_object_blocks_the_restoration_of_another` now finds its deleted object with the probe of `restart-network`.

**Cost.** An object whose download always hangs stops the scan again: `known_issue_object_whose_download_always_times_out_stops_the_scan`. The validator then counts as a lost disk, as it did with the deferred checks, and a pass waited for that object anyway.
