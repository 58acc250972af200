# A corrected drift stayed in ledger time

**Found by** a model tester, with the reproduction script `corrected_drift_stays_in_ledger_time`. [An earlier fix](delays-mislead-the-clock-guard.md#a-slow-mesh-confirmed-a-step-back) had caused it.

**How it showed.** Four of six wall clocks drifted 15 s ahead and were stepped back, one after the other. Ledger time then stayed 14 s ahead, and a transfer expired 9 s before its deadline.

**Cause.** A time stayed corroborated however far small steps moved it, and nothing confirmed a step back from a corroborated time. So each correction waited 15 minutes.

**Fix.** The guard sums the small steps forward, and f + k + 1 proposals can confirm a step back by up to that sum. Clearing the corroboration was rejected, because it also guards against steps forward.

**Test.** `confirmed_step_back_undoes_a_drift_and_no_more`, which failed before.

**Cost.** Delayed proposals and a wrong step back can together undo small steps forward that were right. A restart forgets the sum.
