# Delays and outages misled the clock guard

**Found by** model testers, on real processes under libfaketime. In each case a late message, or the lack of one, passed for evidence about the time.

## A slow mesh confirmed a step back

**How it showed.** All wall clocks stepped back by 8 s while packets took 4 s. Ledger time fell 9 s behind, stayed there after the correction, and a transfer settled after its deadline. The script is `slow_mesh_confirms_clock_step_back`.

**Cause.** A timestamp is only a lower bound of its sender's time, so a delayed proposal looks like a stepped one. [An earlier fix](pause-during-step-back.md) had only narrowed that.

**Fix.** Nothing confirms a step back from a corroborated time. A time that the timeout of 15 minutes has set is no longer corroborated, so its correction is still followed at once.
Requiring more than the longest step of 10 s was rejected, because a longer delay would pass. Comparing with an earlier round, as `SlowClocks` does, still misleads a validator that lags.

**Test.** `delayed_proposals_confirm_no_step_back_from_a_corroborated_time`, which failed before. Two unit tests of the confirmation of a step back now start from an uncorroborated time, with the same assertions.

**Cost.** A validator whose corroborated time really is ahead follows the correction after 15 minutes or at its restart, and no longer once f + k + 1 peers have. For a drift that was [a regression](corrected-drift.md).

## A stalled round corroborated a slow boot

**How it showed.** Three of six machines booted with the time of their power loss, and ignored the correction, in 5 of 52 attempts. The script is `stalled_proposals_corroborate_slow_boot`.

**Cause.** The survivors repeated their proposals of the stalled round, which had that same time.

**Fix.** A peer corroborates a time only once it has proposed in a second round. **Test.** `proposals_of_a_stalled_round_do_not_corroborate_a_slow_boot`. **Cost.** The guard begins a round later after a boot.

## An outage made a round overdue

**How it showed.** Three of six machines had booted a day ahead. All packets were dropped for 12 s during a split round, and ledger time moved for good. The script is `outage_admits_future_ledger_time`.

**Cause.** An overdue round waives the clock check, and any 10 s made it overdue, although the votes that would have ended it could not arrive.

**Fix.** The 10 s start again at each step at which fewer than q validators were heard in the last 2 s.

**Safety and liveness.** That only withholds a vote. A round that needs the waiver still ends once q validators are heard for 10 s.

**Test.** `time_without_a_reachable_quorum_does_not_make_a_round_overdue`, which failed before.

**What remains.** With over k clocks ahead, a split round that stays undecided for 10 s although q validators are heard still admits their time. Byzantine validators that keep their links up during an outage can cause that. [A pause](pause-hides-outage.md) no longer can.
The waiver cannot go, because [some rounds end only through it](clock-steps.md#what-remains). `known_issue_long_split_round_admits_the_time_of_more_than_k_fast_clocks` is expected to fail.
