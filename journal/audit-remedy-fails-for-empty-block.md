# The audit's remedy restored nothing for an empty block

**Found by** a model tester (`audit_remedy_fails_for_empty_block`).

**How it showed.** The audit named the height of an empty block with a damaged record. `pelham block HEIGHT --validator INDEX` exited with 0, and no pass started.

**Cause.** The gateway's `read_page` loaded only blocks with entries. The test of [the earlier fix](audit-remedy-restores-nothing.md) calls the store directly, and its comment wrongly equated that with the command.

**Fix.** A page of one height also loads an empty block, and ignores the result. Longer pages still skip empty blocks.

**Test.** `read_of_an_empty_block_restores_its_damaged_record` runs the command. **Cost.** Such a page reads one record, unless the block is cached.
