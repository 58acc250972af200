# A pause confirmed part of a clock's step back

**Found by** a model tester, under libfaketime. It was a regression of the fix for [small steps](small-clock-steps.md).

**How it showed.** A validator whose wall clock was an hour behind was paused for 30 s. It was then ready, but rejected its peers' blocks, and with exactly q validators transfers took up to 3.5 s.

**Cause.** The proposals that had waited in its socket looked 30 s behind, and the clock followed the step as far as they reached. A timestamp is only a lower bound, which can confirm part of a step forward, but not of one back.

**Fix.** A step back again needs proposals that are within the permitted skew of the wall clock, or below it. They must still be over 2 s behind the guarded time.
A pause that is about as long as the step, or longer, still confirms it, as in release 0.3.0. That validator is impaired until its clock is corrected.

**Test.** `proposals_that_have_waited_during_a_pause_confirm_no_part_of_a_step_back`. The tester's reproduction script is `pause_during_backward_clock_step`.
