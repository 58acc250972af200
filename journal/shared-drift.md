# The correction of a drift of more than f + k clocks waits 15 minutes

**Found by** a model tester. The limit that [an earlier review](corrected-drift.md) added had caused it. It is not fixed.

**How it showed.** Three of six wall clocks drifted 30 s ahead together, in steps of 1 s, and were stepped back. The correction was ignored, the other three validators stayed unready, and the tester's transfers took 1.4 to 5.1 s.
In a repeat on real processes, ledger time stayed right. With four clocks it stayed 29 s ahead. In both cases all validators were ready once the drifted ones had restarted, one at a time.

**Cause.** The drift is limited to the lead over the (f + k + 1)th highest proposal, and that proposal had drifted too.

**Attempt.** Limiting it to the lead over the qth highest proposal follows the correction of three clocks, and passes the earlier unit tests. For n = 6 that is also the (f + k + 1)th lowest.
But it reopens the reviewed bug for two sites of three validators: all clocks recover from 8 s behind while the delay between the sites grows to 8 s, and then wrongly step back.
The other site's delayed proposals confirm that step on every validator, so a payment could settle after its deadline. `delayed_proposals_of_half_the_validators_confirm_no_step_back_after_a_recovery` failed with the attempt, which was reverted: the time moved back 8 s. It now moves 2 s, because a sum up to that size is not limited.

**Why no threshold works.** Both cases give the guard the same readings and the same proposal offsets, and need opposite results. The guard keeps the later time, because a wrongly expired transfer can be repeated and a late settlement cannot be undone.
Separating them needs an upper bound of a peer's time, such as a clock request with a measured round trip. That is a new protocol message, and was not tried.

**The converse.** The present threshold has such a pair too. It follows the correction of f + k drifted clocks, so it also follows a wrong step back if the proposals of n - f - k validators were late from before a recovery until that step.
The error is about the smaller of the delay and the recovery, at most. That was shown only in a unit test.

**Tests.** `known_issue_correction_of_a_drift_of_more_than_f_plus_k_clocks_waits_for_the_timeout` and `known_issue_recovery_on_a_slow_mesh_counts_as_a_drift` are expected to fail.
