# The audit passed a directory without its ID index

**Found by** a model tester, with the reproduction script `audit_passes_missing_id_index`. Without `store.ids.manifest` the audit exited with 0, even after half of the history was truncated. So an incomplete backup passed.

**Cause.** An absent manifest was taken for a validator that had stopped before its first checkpoint.

**Fix.** As at a start, the copy of the checkpoint or a backfill shows that the manifest is missing. So does a history of over 4,096 heights, because earlier releases wrote no copy.
The audit looks three times, a second apart, because a running validator writes its first manifest just after the copy.

**Tests.** `a_missing_manifest_fails` and `a_missing_manifest_of_a_long_history_fails_without_the_copy_of_the_checkpoint` fail without the fix.

**Cost.** The audit also fails while a validator rebuilds its index, and after a crash within the first checkpoint until the next start.
A history of up to 4,096 heights without either file passed until [a later fix](audit-without-checkpoint-files.md).
