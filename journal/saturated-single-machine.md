# 120 validators saturate one machine (open)

**Found by** [benchmark runs](one-machine-against-releases.md), and measured again by a model tester on 99a9f91, with 32 cores and 30,000 transfers/s.

| case | p99 |
| --- | --- |
| no faults, 9 s, a quiet host | 1.3 to 1.8 s |
| no faults, 30 to 60 s, another host | 16 to 32 s |
| under attack | 24 to 41 s |

Every answer was right.

**Cause.** The validators use all cores, also with their data on a tmpfs, so the disk is not the limit. On its own machine a validator takes 0.6 to 0.7 cores at that load, and 120 of those are more than 32.

That was wrong for runs of over 8 s: those also exceed [the disk's sustained rate](one-machine-disk.md). [Two waits](one-machine-waits.md) were later removed too.

**What was tried.** No fix: it needs less CPU time for each validator, and no wait or collapse was found behind it. One run of 60 s under attack had 5 s without any receipt. Whether that was a stall or only the overload was not established. This command showed it:

    pelham-bench run --validators 120 --rate 30000 --duration 60 --byzantine 33 --strategy split --attacker traffic

**Test.** `.ci/run` runs 120 validators under attack. At 2,000 transfers/s each must be answered, and every validator must catch up. At 30,000/s it checks safety, and reports the late transfers as a known issue.
