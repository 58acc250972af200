# A flood of settling transfers made honest ones late

**Found by** earlier benchmark runs, and by a model tester with 24 validators on one machine: up to 12,847 of 108,000 honest transfers were late with the default settings, and none with rate limits.

**Cause.** The authors' limit never falls below 360,000 a second, and an idle author saves four rounds of it. If the executors handle less, a flood builds a backlog until every validator stops sealing, for honest banks too.
The simulator reproduces that. Most of an honest transfer's time is then spent before its batch.

**An attempt that failed.** Each validator also capped its advertisement by its executor: halved for each 250 ms of backlog, doubled in 2 s without, down to an eighth of the floor.
The runs are of the simulator, with 13 validators, 8,000 honest transfers a second for 8 s, and one seed. Times are p50 / p99 / the maximum of the last second, in ms.

| executors' weight a second | flood | unchanged | with the cap |
| --- | --- | --- | --- |
| 250,000 | from the start | 548 / 1,361 / 1,321 | 267 / 1,004 / 364 |
| 100,000 | from the start | 1,023 / 2,510 / 1,164 | 454 / 3,073 / 724 |
| 100,000 | after 3 s | 463 / 1,927 / 1,295 | 280 / 1,803 / 400 |
| 100,000 | from the start, with flooding authors | 878 / 4,022 / 975 | 746 / 2,329 / 1,100 |
| 50,000 | from the start | 2,931 / 5,858 / 1,955 | 2,810 / 6,271 / 1,806 |

The cap helps once it has converged, but the late transfers come from the onset. An executor's backlog shows about eight rounds after admission, and by then the floor and the savings have let in seconds of work.
A flood that pauses until the cap has recovered gets a new onset each time. So the change was not kept: it does not keep the promise, and it could not be measured on separate machines, where a similar rule has already failed (`large-banks.md`).

**Fix.** The limit is on debtors, at the gateways, and holds before a flood begins. A member without a rate limit can always send 10,000 transfers a second, where the largest bank sends 8,100 at the peak. It can send more while the *window* has space:
the uncertified load must be below what the network certifies in 10 configured rounds. A transfer without a payload counts like one of 2 KB, because it takes as long to execute. No message or file changed.

**Measurement.** Three runs each, alternately, on a quiet machine, with the seeds 901 to 903.

    pelham-bench run --validators 24 --byzantine 6 --rate 8000 --duration 15 --link-delay-ms 15 --random-ids --watchers 24 --attacker random --strategy split --flood settling

| | late honest transfers, of about 108,000 | p99 ms |
| --- | --- | --- |
| 99a9f91 | 44,221, 58,358, 53,433 | 4,600, 4,874, 4,506 |
| da68ffa9, with the fix | 0, 0, 0 | 1,578, 796, 782 |

**Tests.** `flood_of_settling_transfers_delays_no_bank_on_slow_executors` was the expected failure, and keeps its seed, load and limit. `default_limit.rs` has unit tests. `known_issue_flood_within_the_default_limit_overloads_slower_executors` shows what remains, with executors of 15,000 a second in place of 50,000.

**Cost.** While the window is full, an honest bank above 10,000 transfers a second is refused like a flooding one, unless it has a rate limit. The loads of 75,000 and 125,000 a second on 120 machines were not measured again.

The window also fills without a flood, if a certificate takes 10 configured rounds anyway. A model tester made each fsync 30 ms slower, with 6 validators and one bank at 25,000/s (`default_limit_delays_honest_bank`, three runs each).
It got 15,725 to 17,872/s and a p99 of 6.7 to 9.9 s, against 23,499 to 24,044/s and 0.8 to 1.0 s with a rate limit. It did not show with 15 ms, or with 30,000/s from six banks.
A window that follows the measured rounds was not tried: a flood slows those too, and would widen it. The fix stays, because the old bug hit the promised load, and this cost needs a bank above it.
`known_issue_slow_rounds_hold_a_large_debtor_to_the_default_rate` shows it.

**What remains.** Each flooding bank keeps its 10,000 a second, so 33 can add 330,000, or as much of that as the authors' limit admits. Validators that cannot execute that still fall behind, and only rate limits prevent it.
