# A damaged ID chain blocked restoration for ever

**Found by** a model tester, with the reproduction script `id_chain_damage_blocks_restoration`.

**Cause.** A pass uses the ID chain as its index. With one flipped bit its header differed, the error was only logged, and the pass was retried each second. No other read verified the chain.

**Fix.** Where the chain gives a wrong header, the block is executed again with the ID index, which maps each ID to its sequence number. Every replayed block's chain bytes are compared with the
file, and rewritten if they differ, which also covers the digests. A backfill does the same. Links are verified before they are served for a snapshot, and a start notices a short or missing file.

**Test.** `damage_that_a_read_finds_survives_a_restart_and_is_restored_in_place` damages a digest and an ID, and `missing_file_is_found_at_the_start_and_restored` removes the file. Both fail without the correction.
The script shows the bug on 0.3.0, and passes now, as does its control.

**Cost.** A replay reads the chain twice, and a served snapshot is hashed once.
