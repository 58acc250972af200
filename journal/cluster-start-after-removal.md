# `cluster start` failed after a validator's removal

**Found by** a model tester. The command exited with 1, although the cluster settled.

**Cause.** It waited for every validator of the genesis, and the removed one exits.

**Fix.** An exit is no failure if the certified committee has a vacancy at that index.

**Test.** `cluster_starts_without_a_removed_validator`, which failed before.

**Two regressions,** found by a model tester. Any new key counted as a successor, which hid the failure of a validator with rotated keys: `cluster_start_reports_the_failure_of_a_validator_with_rotated_keys`.
The report also took the current committee's quorum, but counts only the genesis's directories, so it failed after additions. That part is undone.

A second attempt took a new key with its own addresses for a successor, and a second tester moved a validator and rotated its keys. Now only a vacancy counts.

**The final fix.** The commands take the committee from the newest verified proof in the local key files, and a directory belongs to it if its key is listed. That replaces all of the guesses above.
A client's read of the configuration was rejected: it needs a running cluster and a current operator key. Other validators count as ready if a ready local one sees them vote.
