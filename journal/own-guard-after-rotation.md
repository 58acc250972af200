# A message that was sent once was reported as already settled

**Found** by a model tester, with the reproduction script `new_payment_is_already_settled_after_rotation`: 20 of 21,027 messages during rotations of the debtor's key. The money moved once. No release had the bug.

**Cause.** A transfer that is signed again conflicts with its own first guard. Since [markers compare hashes](marker-of-stale-bundle.md), none matched a guard, so the submission took it for another's and [discarded its markers](overlapping-after-conflict.md).

**Fix.** For a guard, the position alone decides. The payment's entry still needs the hash.

**Test.** `a_submission_owns_the_entry_of_its_guard` failed before the fix. **Cost.** None.
