# A removed member without a limit ended the shares by rate

**Found by** a model developer, by reading; it was not reproduced on real processes.

**Cause.** A gateway divides its capacity by the members' rate limits only if every account has one. That counted removed accounts, to which `member limit` cannot give any,
so one earlier removal silently kept the shares by history for ever.

**Fix.** Removed accounts are omitted. They cannot submit.

**Test.** `a_removed_member_without_a_limit_does_not_end_the_shares_by_rate`, which failed before. **Cost.** None.
