# An expired return got the ACSC of its new attempt

**Found** by a model tester, with the script `expired_return_changes_to_settled`. A return without a `RtrId` was resolved before its original, and a new attempt with another `MsgId` settled. The first message then got ACSC.

**Cause.** After AB03, the search for a copy that an earlier release has sent ignored the `MsgId`.

**Fix.** That search accepts a regenerated message only if it is the same return by its `RtrId` or `MsgId`.

**Test.** `an_expired_return_without_an_id_keeps_its_status_after_a_new_attempt` failed before the fix.

**Cost.** That search reads all returns of each named payment.
