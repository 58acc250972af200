# `resolve` read a member's whole history

**Found** as a documented limit, and reproduced by a model tester's script `k14_resolve_reads_history`. After 600,000 transfers, each `resolve` of an unused id timed out and started again.

**Cause.** Without a registration, only the payloads show whether the member has sent messages, and each process read all of them.

**Fix.** Only releases before 0.3.0 sent messages without a registration, so the scan ends at the member's [upgrade marker](first-release-references.md). A process writes that on any network once it has sent 1,024 transfers. The scan saves its cursor and its answer on the ledger.

**Test.** `a_resolution_reads_no_entry_after_the_upgrade_marker` and `a_scan_continues_at_its_last_saved_cursor` failed before the fix.

A message that the library sends as a payload after the marker no longer makes other ids ambiguous. Its transfer id is the caller's own choice.
