# Two tests that could fail by chance

**Found by** a model tester, from the tests' history and by reading. Neither failure was seen in CI.

## `named_attacks_keep_the_deadline`

It draws 48 fresh seeds for each attack, and allowed 1, 1, 4 and 0 runs with a bundle over 2 s. In 720 runs of each attack, one was late: under `fast-rotation`, seed 7972401192802199526, 2,199 ms.
The maxima of the groups suggest a rate of about 1 in 500, at which two of 48 are late in 0.4% of test runs.

I expected a run of Byzantine tags, as the test's comment said. In that seed the rounds and certificates never paused, and a single bundle waited while later ones passed it.
The simulator's clients only resubmit on a timer, without standbys, so I take it for a bundle that kept meeting victims. I did not trace its gateways.

The cause of the flakiness is the sample, which is too small for its limit. `fast-rotation` now has 192 runs and the same share, 4. That fails by chance in about 1 of 15,000 test runs,
and catches a fault that makes 4% of the runs late in 88% of them, where it was 57%. The limits of `fast-random` were outdated, and are now those of the rotations: 1 late run and a mean maximum of 1,350 ms, against a measured 925 to 992.
The test takes about twice the CPU time.

## `a_batch_that_waits_during_an_overload_ends_at_the_timeout`

It sent a first batch, slept 3 s, and expected 200 for a second. If a busy machine needs over 2 s to send the first, that one counts as stalled, and 429 is the right answer to the second. The two could also arrive in the wrong order.
The test now waits until the first is admitted, and sends the second again after a 429, as a caller would. Its limits are unchanged. I did not reproduce the race.

That retry could pass after the overload had ended. The test now repeats the whole scenario until a third request has been refused while the second batch waits, and checks the limits in every attempt that was admitted.
