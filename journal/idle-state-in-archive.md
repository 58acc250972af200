# An archive outage stopped new clients of an idle ledger

**Found by** a model tester, with the reproduction script `archive_outage_stops_new_ids`.

**Cause.** The proof of the configuration needs the state, which was stored only where it changed. After 1,024 idle heights that record could be in the archive.

**Fix.** Every 256th record has the state too, and a read looks no further back unless an earlier release wrote that record.

**Test.** `configuration_of_an_idle_ledger_needs_no_archive`, which fails without the fix. The script and its control pass.

**Cost.** 16 bytes an account every 256 heights.
