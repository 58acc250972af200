# A network restart that 0.6.0 had partly applied could not be finished

**Found by** a model tester. Three of six validators applied a plan with 0.6.0, and all upgraded. The other three then exited with `1 approvals are missing` for ever.

**Cause.** A plan's empty blocks had the running release's block version, so 0.7.0 derived another plan from the same reports. A validator that has applied a plan approves no other.

**Fix.** The plan is built under both block versions, and the one with more valid approvals stands. Without any, it has the current version.

A report of format version 3 may come from 0.5.0, 0.6.0 or 0.7.0, so it cannot decide that. Keeping only the validator's own approval would split an incident in which some had not approved yet.
A tie goes to the earlier version, which also finishes an incident in which 0.7.0 has already replaced half of the approvals.

**Test.** The golden tests `restart_of_release_0_4_finishes_with_unconfirmed_history`, `restart_of_release_0_5_finishes` and `restart_of_release_0_6_finishes` now require that the released approval stays.

**Cost.** Each run verifies the approvals twice.
