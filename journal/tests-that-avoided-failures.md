# Attack and benchmark tests that avoided a failure

**Found by** a model tester, by reading the tests and their history.

| test | what it avoided | now |
| --- | --- | --- |
| `named_attacks_keep_the_deadline` | `fast-sweep`, `small-pool` and rotating pauses | runs them too, with the same limits. None of its 528 runs is late, and the slowest bundle takes 1,793 ms |
| the same | late runs, by an allowance of one in 48 | keeps that share. `known_issue_few_bundles_are_late_under_a_fast_attacker` has no allowance, and is expected to fail |
| `exhausted_budget_on_a_slow_network_...` | allowed a p99 of 12 s | 5.5 s, below the age at which every bundle is copied. It measures 4,830 ms. 2 s is impossible with its rounds of 300 ms and queues of 1 s: without any attack the p99 is 2,440 ms |
| `executors_that_are_too_slow_...` | allowed 35% of the load | unchanged, because it hides no failure. The load is twice the capacity, so 50% is the maximum. It measures 41%, and asserts that the promises are broken |
| `pelham-bench run` | a validator that never caught up | a violation once its height has not risen for 30 s |
| `--flood` with `--watchers` | did not expect the flooding banks' ordinary payments at their creditors | a certified one that does not arrive counts as undelivered. On separate machines only those certified on the creditor's machine count |
| `--deleted-holders` | read through one validator, after timeouts with many | reads through all that remain, 16 pages at a time, as [at first](payload-loss-check.md) |

The payload check passes since [old payloads are read faster](backlog-reads.md). It read all 5,000 payloads in one run of this command on a busy machine:

    pelham-bench run --validators 40 --rate 1000 --duration 5 --non-holders 23-39 --deleted-holders 0-10 --silenced-holders 11-13

## Why an allowance remains

Each round fails with some probability, for example if its lowest tag is Byzantine, and each gateway may be the next victim. The latency therefore has a geometric tail, which a fix could shorten but not end.
With n = 27, f = 2 and k = 10 the first late seed is 173, with 2,069 ms. I expected one run in 30. Reaching it takes 10 minutes of CPU time, so the expected failure is ignored, and CI does not run it.

## Fixed seeds

`named_attacks_keep_the_deadline` and `congestion_at_every_gateway_is_not_amplified` drew fresh seeds, so each could fail on a commit that had passed. Both now count their seeds from 0, and the second has about twice as many.
No seed was selected, and neither test was failing. The cost is that repeated runs explore nothing new. CI's step with 200 fresh simulator seeds remains.

The first version of that change also extended a sample with a late run to 384 runs. A second model reviewer found that two late runs among the first 48 then passed. The extension is gone, so the limits are the original ones.

## The replacement of one of 120

A second model reviewer found that `.ci/run` omits both `replacement_of_one_of_120_*` tests, and runs only their version with 24 validators. Both passed on d2769979, with gaps of 0.66 and 0.73 s, in 12 minutes on two cores of a busy machine.
