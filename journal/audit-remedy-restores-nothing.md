# The remedy for damage that the audit finds restored nothing

**Found by** a model tester (`audit_remedy_restores_nothing`).

**How it showed.** The audit failed on a damaged entry in `store.history.records`, and `pelham block HEIGHT --validator INDEX` started no pass. For a damaged certificate slot, the audit named no height.

**Cause.** `load_block` rebuilds a block from the log, and never read the entry table. The errors of the storage layer name a slot or an offset.

**Fix.** `load_block` also reads the table, reports its damage, and still returns the block. The audit appends the height to the error of an unreadable file.

**Test.** `read_of_the_block_that_the_audit_names_finds_the_damage`. **Cost.** A block that is not cached needs a read of its entry table too. A cached one needs a restart before the remedy.
