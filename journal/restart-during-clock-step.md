# One restart during a clock step moved ledger time

**Found by** a model tester, on real processes under libfaketime.

**Symptom.** All wall clocks stepped a day ahead for 15 s, and one validator restarted meanwhile. Ledger time stayed a day ahead, and transfers with a deadline expired for good.

**Cause.** A step was followed once f + 1 proposals confirmed it. A restarted validator has no earlier reading, so it proposes the stepped time, and it is honest. With f Byzantine ones, or with f = 0, that sufficed.

**Fix.** A step needs f + k + 1 confirmations, in both directions. A validator whose clock is corrected still gets them, because q are at least that many.

**Test.** `large_step_needs_more_proposals_than_the_byzantine_and_the_restarted_validators`, which replaces the test of the old threshold and failed before. The tester's reproduction script, `one_restart_during_clock_step_moves_ledger_time`, and its control pass.

**Cost.** If fewer than f + k + 1 validators started with a right clock, the others follow their corrections only after 15 minutes or a restart.

More than k restarts are the subject of [a later entry](reboots-during-clock-step.md).
