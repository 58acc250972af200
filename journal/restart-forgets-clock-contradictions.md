# A restart forgot the proposals that contradicted a clock step

**Found by** a model tester, with the reproduction scripts `restart_forgets_clock_contradictions` and `slow_minority_ignores_clock_correction`. Both concern [an earlier fix](reboots-during-clock-step.md).

**How it showed.** All wall clocks stepped a day ahead, and three of six machines rebooted. `/readyz` called the other three slow. A plain restart of one of those moved ledger time for good.
Conversely, three of seven validators that booted with slow clocks ignored the correction.

**Causes.** Only the proposals received so far could contradict a step, and a restart or a committee change forgot them. And a time that was wrong from the boot was defended like any other.

**Fix.** A time is *corroborated* once q proposals have been within 5 s of it. Only such a time is recorded for a restart, and it stays corroborated across restarts and epochs.
With it, a validator without a proposal contradicts a step forward, as one that has stopped always did. Without it, f + k + 1 confirmations suffice.
A validator that ignores a step forward from a corroborated time calls no clock slow.

Counting missing proposals for every validator was rejected: with exactly q running, one that booted slow would never follow its correction.

**Tests.** `missing_proposals_contradict_a_step_after_a_restart_or_a_committee_change` and `minority_that_booted_with_slow_clocks_records_no_time_and_follows_the_correction`. Both scripts pass.
`large_step_needs_more_proposals_than_the_byzantine_and_the_restarted_validators` used an unheard validator to stay below f + k + 1 contradictions. That index is now vacant, and the assertions are the same.

**Cost.** If the monotonic clocks of some validators stand still, as in a suspended virtual machine, and those and the stopped ones are more than f + k, they follow the wall clock only after 15 minutes.
Meanwhile they report that they are ready, and only their peers count them as not voting.
