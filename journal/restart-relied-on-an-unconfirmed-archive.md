# A restart plan relied on an unconfirmed archive without saying so

**Found by** a model tester, with the script `restart.py all`. The only survivor's archive had lost every object. The plan was applied, and nothing settled.

**Cause.** Such an archive looks like an empty mount point, so it counts as an outage. The report did not record a failed probe.

**Fix.** A report states whether its probe failed or timed out. If only such validators hold a required height, every operator's plan has a warning, and `unconfirmed_history` in JSON.
The plan is not refused: an outage is no evidence of a loss, and the restart discards nothing.

**Test.** `network_restart_probes_the_archive_and_counts_no_outage_as_a_loss` fails without the fix.

**Cost.** One more byte in a report of the unreleased version 3. The warning also covers such a validator's local heights, and ignores the heights above an accepted loss.
