# A network restart approved a history that no disk held

**Found by** a model tester, by reading, and then reproduced on real processes. The only reported disk had loaded a snapshot and not finished its backfill. `restart-network` approved a plan that called its height recovered,
although the empty disks must execute from height 1.

**Cause.** A reported checkpoint was taken to include all of its ancestors.

**Fix.** A report lists the heights that are not backfilled. The plan is refused, with exit code 1, unless the other reports' checkpoints, backfilled heights or notarized tails cover them.
If q reported checkpoints are past the missing height, the restart proceeds as before: they can certify without it, and a refusal would give up every balance for the sake of old history. No test covers that exception.

**Test.** `network_restart_is_refused_until_a_disk_holds_the_heights_below_a_snapshot`, which fails without the fix.

**Cost.** Version 2 of the report, which no release has, grows by 16 bytes. A false report can cause the refusal; it names that validator, for `--absent`.
A report still does not show damaged files or lost archive objects below its checkpoint.
