# A network restart of 0.4.0 could not continue after an upgrade

**Found by** a model, from the rule that a release's data opens in every later one.

**How it showed.** 0.5.0 refused the version 2 reports of 0.4.0, and ignored its approvals. Only an unfinished incident depends on those files: an applied plan is in the log, and no start or audit reads them.

**Cause.** Version 3 added the lost heights to a report, and had no reader for version 2.

**Fix.** A version 2 report is verified in its own encoding. Its losses are unknown, so its history counts as [unconfirmed](restart-relied-on-an-unconfirmed-archive.md), which gives a warning.
A refusal was rejected: the plan's blocks do not depend on the losses, and other validators may have applied it. An approval has the version of its validator's report, so operators that still run 0.4.0 can count it.

**Version 1 stays refused,** as it was in 0.4.0. Releases 0.2.0 and 0.3.0 wrote it. It lacks the [epoch](restart-across-epochs.md), without which a plan is unsafe, and the [missing heights](restart-with-unfinished-backfill.md).

**Tests.** `crates/cli/tests/golden/network_restart.rs` takes two unfinished stages from each release's own program. Those of 0.4.0 and 0.5.0 finish with their files, and the others as a new incident.
`restart_of_release_0_4_finishes_with_unconfirmed_history` fails without the fix.

**Cost.** None in the formats. Losses that a 0.4.0 validator knew of give that warning, where a new incident would give a refusal.
