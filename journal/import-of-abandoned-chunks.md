# A replaced disk imported the chunks of abandoned blocks

**Found by** a model tester, with the reproduction script `import_takes_abandoned_chunks`. After a network restart from old backups, replaced disks were ready with a full margin, and payloads
of the new blocks were unreadable with f + k validators stopped.

**Cause.** Records of an earlier disk's repair log were taken by their sequence number alone. The restart had reused those numbers, and the archive keeps the old objects.

**Fix.** Each imported record is verified against the roots of the batch that has its number. A stored verdict of a bad encoding cannot be verified, so the peers provide that batch.
A restoration pass verifies all repaired chunks in the same way. Wrong chunks that 0.3.0 has imported stay until a pass runs or the disk is replaced; `pelham audit` finds them.

**Test.** `repaired_chunks_of_abandoned_blocks_are_not_imported`, which fails without the check. The script and its control pass.

**Cost.** The import of a repair log reads each batch, and hashes each chunk.
