# A network restart ignores lost archive segments

**Found by** a model tester, with the script `restart_ignores_lost_segments`. Five of six disks were lost, and the survivor's archive had lost its objects. `restart-network` applied a plan,
but the empty validators stalled below the lost heights, and nothing settled.

**Cause.** `Report::missing_heights` covers only an unfinished backfill.

**Still open.** The store records lost segments, and a report has one range of heights. A fix must map the segments to heights, which may form several ranges, and combine those across reports. No fix was attempted.

**Test.** `known_issue_network_restart_ignores_lost_segments`.
