# The checks run in phases

It supersedes the schedule in [parallel-checks.md](parallel-checks.md).

**Problem.** CI refused two commits for three tests that had passed on the same code. Up to 40 tests, many with six validators, ran beside two release builds, Clippy and the simulator.
Each run drew new seeds, so an old bug could refuse an unrelated commit. A failure's message was followed by the logs of six validators, and the report kept only its end.

| option | decision |
| --- | --- |
| builds, lints and simulations first, then one nextest run | Chosen. `renice` had limited neither disk writes nor memory bandwidth. |
| three test threads for a cluster, as the design review proposed | Two were chosen. On busy cores the tests of `connector`, `processes` and `governance` used a median of 1.3, 1.1 and 0.8 cores, and nine in ten at most 2.3. |
| cluster directories on a tmpfs | Rejected. A validator that is not in a development network refuses that, and 42 tests failed. |
| one fixed seed | Rejected, because new code would never get new inputs. |
| seeds from a hash of the Rust sources | Chosen. Key generation in tests stays random. |
| retries | Rejected, because they hide the rate of a bug. |

## The tests that depended on the wall clock

The design review ranked 15, one of them a simulation. None of the others failed in a run of the 637 tests with processes or sockets at a load average of 70 to 170.

| tests | change |
| --- | --- |
| three of `gateway`'s `slow_links.rs` | They run on a paused clock, and no longer repeat a failed read. |
| `connector/slow_link.rs` | The three loops that repeated a 503 are deleted. The link is half as fast and the timeout twice as long, so the ratio is the same. The test of cancelled polls waits for its page, which no single attempt can get. |
| `scheme/days.rs` | It pays in a day that ends an hour later, and then moves the end. Before, the payments raced a cut-over 8 s ahead. |
| `outages.rs`, one validator | Two commands need one read to time out and the earlier ones to succeed. Their timeout, which the test does not measure, is 15 s in place of 4 s. |
| `committee_faults.rs`, the successor that exits | The change has the default step timeout, runs beside the test, and must succeed. Its result was ignored. |
| `rejections.rs` | See [bug-faketime-wrapper-in-tests.md](bug-faketime-wrapper-in-tests.md). |
| `simulation/timing.rs` | Its seed follows from the sources. |
| the gap during an upgrade, the connector's overload, separate nodes | Unchanged, because the time limit is their subject. Each runs alone. |
| two of the benchmark's `run.rs` | Unchanged. They follow a schedule, and run with most cores idle. The test of the size leak extends its run until it has 400 rounds. |

Two tests slept until a command had presumably read its files. They now wait for its first socket.

## Failures in repeated runs

The runs had 5 to 8 tests at a time on 8 overloaded cores, and ignored the weights.

| test | cause |
| --- | --- |
| `expired_objects_lower_the_margin_and_are_restored_from_the_peers` | [a bug](bug-complete-with-a-lost-segment.md) |
| `the_rule_version_rises_under_load_without_a_gap` and `results_of_separate_nodes_merge_into_one_report`, once each | Starvation. They ran together, on overloaded cores. Links between running validators timed out, and a second had 3 rounds. Both assert a time limit, so the configuration runs each alone. |
