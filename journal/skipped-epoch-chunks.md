# A validator that returned to its index did not repair its successor's chunks

**Found by** a model tester, with the reproduction script `failback_skips_chunk_repair`. A standby held the index for an epoch, and the first machine came back with its old directory.
It was ready at once and the margin was full, but two lost disks then lost payloads.

**Cause.** Only an empty log made a validator treat its index's earlier chunks as lost. This one thought that it had merely missed those batches, which the standby had ACKed.

**Fix.** Another key can have held the index only in an epoch that this log has skipped. So after a skipped epoch, all earlier chunks count as lost until they are repaired.
Refusing old cards would not be enough, because new keys can use an old directory.

**Test.** `validator_that_skipped_an_epoch_is_ready_only_with_its_chunks` fails without the fix. It covers the replay and the running validator, which each have the rule. The script and its control pass.

**Cost.** A validator that was merely down for a whole epoch also repairs before it is ready.
