# `cluster start` failed after a validator's removal

**Found by** a model tester. The command exited with 1, although the cluster settled.

**Cause.** It waited for every validator of the genesis, and the removed one exits.

**Fix.** An exit is no failure if the certified committee has a vacancy or a successor at that index.

**Test.** `cluster_starts_without_a_removed_validator`, which failed before.

**Two regressions,** found by a model tester. Any new key counted as a successor, which hid the failure of a validator with rotated keys: `cluster_start_reports_the_failure_of_a_validator_with_rotated_keys`.
The report also took the current committee's quorum, but counts only the genesis's directories, so it failed after additions. That part is undone.

**Open.** A validator that has both moved and rotated its keys looks like a successor, so its failure shows only in the printed table: `known_issue_cluster_start_takes_a_moved_validator_with_rotated_keys_for_a_successor`.
