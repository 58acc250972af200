# The scan skipped a log segment after its first damage

**Found by** a model tester, with the reproduction script `second_log_damage_is_never_found`. After one restored record, later damage in that segment left `/readyz` at 200 and the margin full, while the audit failed.

**Cause.** The scan omitted every segment that had ever been reported, although a pass replaces only the records that are unreadable then. It also omitted the logs of backfilled and of restored heights.

**Fix.** The scan reads all local segments of the four logs. At an invalid record it hashes the offsets and bytes of all invalid groups of that segment, and reports each new checksum.
The offset of the first invalid group would not do, because it hides later damage. Nor would a checksum of the file, which changes while the segment grows.

**Test.** `scan_finds_each_further_damage_in_a_restored_log_segment`. Only the script was run without the fix.

**Cost.** A damaged segment is read once more in each scan, without the rate limit. Damage that a read has found first causes a second pass at the next scan.
