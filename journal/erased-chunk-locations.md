# Erased locations lost repaired chunks silently

**Found by** a model tester, with the reproduction script `truncated_locations_pass_audit`. After `store.repair.locations` was truncated, the audit passed, the validator was ready, and two replaced disks lost a payload.

**Cause.** A blank slot means "not repaired", and only a peer's read compared that with the finished heights.

**Fix.** The audit makes that comparison. The repair progress has the file's length, so a start reports a truncation. The [scan of the local logs](unreferenced-log-damage.md) writes a zeroed or damaged slot again from its record.
If that record is archived, only the audit or a read finds a zeroed slot.

**Test.** `erased_locations_of_repaired_chunks_fail_the_audit_and_are_restored`. Only the script was run without the fix.

**Cost.** The repair progress has version 2.
