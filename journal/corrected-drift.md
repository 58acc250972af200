# A corrected drift stayed in ledger time

**Found by** a model tester, with the reproduction script `corrected_drift_stays_in_ledger_time`. [An earlier fix](delays-mislead-the-clock-guard.md#a-slow-mesh-confirmed-a-step-back) had caused it.

**How it showed.** Four of six wall clocks drifted 15 s ahead and were stepped back, one after the other. Ledger time then stayed 14 s ahead, and a transfer expired 9 s before its deadline.

**Cause.** A time stayed corroborated however far small steps moved it, and nothing confirmed a step back from a corroborated time. So each correction waited 15 minutes.

**Fix.** The guard sums the small steps forward, and f + k + 1 proposals can confirm a step back by up to that sum. Clearing the corroboration was rejected, because it also guards against steps forward.

**Test.** `confirmed_step_back_undoes_a_drift_and_no_more`, which failed before.

**Review.** A second model tester showed with `recovered_drift_reopens_step_back` that the sum also counted steps that made a clock right, so a slow mesh could again confirm a wrong step back.
A sum above 2 s is now limited to the lead over the (f + k + 1)th highest proposal. `small_steps_that_peers_have_also_taken_are_no_drift` failed before.

**What remains.** A restart forgets the sum (`restart_forgets_drift`), and a drift that the monotonic clock shares never enters it. Such a correction waits 15 minutes, where 0.3.0 followed it once peers confirmed it.
Using the lead over the proposals alone was rejected: on a slow mesh that lead is the delay, and a payment could again settle after its deadline. `known_issue_correction_of_an_unobserved_drift_waits_for_the_timeout` shows it.

The limit also excludes [a drift that more than f + k clocks share](shared-drift.md).
