# A network restart ignored lost archive segments

**Found by** a model tester, with the script `restart_ignores_lost_segments`. Five of six disks were lost, and the survivor's archive had lost its objects. `restart-network` applied a plan,
but the empty validators stalled below the lost heights, and nothing settled.

**Cause.** `Report::missing_heights` covered only an unfinished backfill.

**Fix.** A report lists the heights that depend on a lost segment, or that known local damage makes unreadable. The command first probes the archive, because the objects may have been lost or restored after the validator stopped.
The plan combines the disks height by height, and is refused if none holds one. The exemption for heights that q validators have executed now applies to each gap, and not only to the first.

An outage marks nothing as lost. If a loss is known, and an outage or the timeout prevents its mapping, the report lists the remaining heights as unchecked. They cause a refusal only if no other disk holds them.
Failing the report instead was rejected: one validator's archive would block a restart that does not need it.

**Tests.** `network_restart_is_refused_if_only_lost_segments_hold_a_height` and `network_restart_probes_the_archive_and_counts_no_outage_as_a_loss` fail without the fix.
`lost_heights_are_those_that_known_damage_makes_unreadable` covers local damage and the timeout.

**Cost.** Reports and approvals have version 3, so all operators need one release. The first run can take 2 minutes longer. As in a pass, a height counts as lost if its certificate's segment is, or the log segment before its batches.

**Not covered.** A loss that neither the validator's scans nor 60 s of probing have found.
`known_issue_network_restart_misses_damage_that_no_scan_or_probe_has_found` shows it, with damage between an object's first and last block, which no probe reads.
