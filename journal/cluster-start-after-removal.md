# `cluster start` failed after a validator's removal

**Found by** a model tester. The command exited with 1, although the cluster settled.

**Cause.** It waited for every validator of the genesis, and the removed one exits. `cluster status` also used the genesis's quorum.

**Fix.** An exit is no failure if the certified committee lacks that key. The quorum comes from the validators' status.

**Test.** `cluster_starts_without_a_removed_validator`, which failed before.
