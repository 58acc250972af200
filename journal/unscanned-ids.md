# Nothing found damage in the ID index or the ID chain of an idle validator

**Found by** a model tester, with the reproduction script `audited_id_damage_is_never_restored`. The audit failed, and neither a restart nor `pelham block` changed that.

**Cause.** Only a look-up on the damaged page, a merge or a peer's snapshot download read those files. Each is restored from the other, so unnoticed damage could accumulate in both.

**Fix.** The scan after each start, and then weekly, also verifies the pages of the index and the links of the chain. It keeps no run open between steps, which would retain the disk space of merged runs.

**Test.** `scan_finds_damage_in_the_id_index_and_in_each_part_of_the_id_chain`. It tests a new type, so only the script was run without the fix.
On real processes, 28 bit flips in the IDs and the four logs were each found and restored. Directories of 0.1.0, 0.2.0 and 0.3.0 gave no false report, also under load with kills and lost disks.

**Cost.** Up to 5 MiB/s of reads during the scan. A damaged index takes two restarts: one finds it, and the next rebuilds it.
