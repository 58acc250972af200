# Nothing found damage in the ID index or the ID chain of an idle validator

**Found by** a model tester, with the reproduction script `audited_id_damage_is_never_restored`. The audit failed, and neither a restart nor `pelham block` changed that.

**Cause.** Only a look-up on the damaged page, a merge or a peer's snapshot download read those files. Each is restored from the other, so unnoticed damage could accumulate in both.

**Fix.** The scan after each start, and then weekly, also verifies the pages of the index and the links of the chain. It keeps no run open between steps, which would retain the disk space of merged runs.

**Test.** `scan_finds_damage_in_the_id_index_and_in_each_part_of_the_id_chain`. It tests a new type, so only the script was run without the fix.

**Cost.** Up to 10 MiB/s of reads during the scan. A damaged index takes two restarts: one finds it, and the next rebuilds it.
