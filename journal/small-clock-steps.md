# Clock steps of up to 5 s confirmed themselves

**Found by** a model tester, on real processes under libfaketime.

**Symptom.** Five steps of 4 s on all machines left ledger time 18 s ahead, and a transfer with a deadline in 10 s expired. No validator restarted.

**Cause.** A step counted as confirmed if the peers' proposals were within the permitted skew of 5 s of it. Proposals that had not stepped at all were.

**Fix.** The time moves only as far as the proposals reach. They are rounded down to a second, so the ordinary allowance of 2 s covers the rest. A step back needs proposals that are over 2 s behind.

**Test.** `proposals_that_have_not_stepped_confirm_no_step`, which failed before. The tester's reproduction script is `four_second_clock_step_moves_ledger_time`.
