# Review of the protocol changes of 0.3.0

A model that wrote neither the protocol nor its adversary tried to break what changed since 0fb3323: by reading the code, and with scenario tests and new Byzantine behaviors.
It found no fork and no lost payload. Two digests under one name broke two assumptions outside the voting rule, and both are fixed.

## Findings

| finding | evidence | fix |
| --- | --- | --- |
| **A losing digest held up its bundles.** Gateways took 2f + 1 READYs as proof that a block will include a batch, so they withdrew their copies and no standby asked for one, for 32 rounds. An equivocating gateway could renew that | `equivocated-batches` used to drop its clients' bundles. With them in one of its two batches, n = 13 and 20,000 transfers/s gave p99 2,211 ms and a maximum of 2,400 ms, without any silenced validator | a gateway that stores two batches of a name trusts neither. Only a bundle's first available batch counts, so an author can neither renew the wait nor draw copies of others' bundles |
| **An available name exempted any batch from admission.** After making a tiny batch available, its author could send the other 53 honest validators a full one under that name. They ACKed it without tokens, suspension or the search for old IDs, and it became available too. That voided the authors' limit and the bound on repeated IDs | `available_digest_exempts_no_other_batch_of_its_name_from_the_checks` | an exempt batch is dropped after hashing, unless its digest is available |
| **Copies could use up a bank's credit.** It returned only if the gateway's own copy executed first, and f chunks now rebuild any bundle | read, and the test of d57362f. I predicted a collapse of the throughput, but `front-running` wins too few races for that: at n = 13 and 60,000 transfers/s, p99 was 521 ms with 51 refusals before the fix, and 531 ms with 27 after it | 88e3cd1: the credit also returns if the gateway sealed its copy before it stored another |
| **No test ran a short vote,** because 24 recipients got the whole vote and the seeded tests have fewer | read | 2be7686 derives the count from n |
| **`--deleted-holders` was not strict.** It ran after the checks, when every validator had received or repaired a chunk, so it lost 43 of 120 holders and not of 67 | read | `--non-holders`. At n = 13, 8 holders survive 4 losses and fail at 5 |

## Attacks that failed

| attack | result |
| --- | --- |
| `selective-votes`: the coalition votes only toward 52 of 120, which open each round first and may end their collection before the others' proposals arrive | no gain. Cost model, n = 48, two seeds, `rotation`: 78% of rounds finalized and p99 827 ms, against 78% and 877 ms under `split`. With pauses: 76% and 729 ms, against 78% and 720 ms |
| framing a timely validator as a straggler | needs one timely author among f + k + 1, whose batch gets that validator's READY |
| a third available digest, or a singular selector | each digest needs 34 of 87 honest ACKs. The tag is unknown until a step before the votes, and a new digest takes three |
| an honest author that equivocates after a restart | the frame's record has the sealed round and is fsynced first. After a lost disk, the bound R + 2 covers it |
| short ACKs and votes: a false tag, a forged relay, a collision, a one-bit READY to a holder of another digest | a false tag has at most f votes. The hash's key is known to two validators only. A READY has its digest unless the recipient has ACKed that digest. 24 seeds of six families at n = 30 pass |
| a worker's result that arrives after a handover | the new epoch drops both job handles |
| 67 ACKs for a 34-of-120 bundle | new batches refuse it, and a replayed one is not ACKed again |
| a false `disk_loss_margin` | both codes leave f + k spare holders. A vacant index lowers the threshold and the margin alike |
| moving the authors' limit | 33 advertisements move the median only among the honest values |
| reading another member's payload through an announcement | the replica builds the locations from its own batch, for the creditor alone, and the client checks each hash |

## Limits that remain

- A validator that is paused repeatedly discards its old packets, so "any packet that arrives counts" has that one exception. They are not acknowledged, so their senders repeat them.
- A network restart rebuilds a block without reported digests from all reported batches. Byzantine authors can give each validator another one, and exceed the selector's 512 unknowns.
  That takes the loss of every voter that stored the digests, and the restart is then refused, not wrong.
- A first frame has up to three votes if a Byzantine proposer equivocates under the lowest known tag, and one if a lost own proposal has a lower one. That can expose only a proposal that no peer received.
- **A lost bundle waits 6 s once false requests have used up its client's copy debt** (`LOST_AGE_MS`). On the overloaded machine, clients sent 1.4 to 2.4 copies a bundle. At n = 13 within the fault bounds,
  2 transfers under `withhold` and 10 under `selective-acks` then took 6.5 to 6.8 s, while p99 was 1.8 s (12be9af). In a traced case with `--non-holders`, a lagging honest gateway had accepted the bundle and never sealed it.

## The test that every packet counts

3d96b28 exempted the first two windows from its test. a1f62ea replaced that test with two that exempt nothing, and made dormant links repeat urgent messages. They covered only
urgent messages and one direction, so two more now require that each packet of a cut-off counts alone, also for a new process, and that windows shorter than a round trip deliver every priority
but `Optional`. My first version required that too and failed: an intermittent link never repeats those, by design, and its peer fetches what it needs of them.

## Changed tests

| test | verdict |
| --- | --- |
| `exactly_24_honest_holders…`, the checker's ACK threshold, the holders of `withhold` | follow the new code and threshold. Each is still exact |
| `partly_executed_bundles_leave_no_weight_in_the_congestion_window`, and the tests of probes, the surcharge and bundle timing | deleted with their mechanisms |
| `routing`, `traffic`, `attacks` | no limit, workload or seed is weaker. The routing model takes any available copy as final, so it could not see the first finding |
| `first_vote_follows_a_weak_quorum_only_for_the_lowest_known_tag` | deleted, although the rule holds at the end of the collection. Restored |
| the authors' budget: honest authors never wait, and a backlog leaves a debt of one batch | deleted with the mechanism, although the new limit promises both. Restored in `crates/flow/tests` |

## The black-box check

The machine had a load average of 160 to 340 on 32 cores, with stalls of up to 4.3 s, so these runs say nothing about latency. All used seed 20261, and none was repeated to make it pass.

| commit | run | safety | lateness |
| --- | --- | --- | --- |
| cad7327 | 22 benchmark runs | no violation or unanswered transfer in their reports. The independent checks did not run, because the next row ended the program | 14 had late transfers |
| cad7327 | 6 validators | not checked | a command with a timeout of 3 s got no answer for 90 s. The cause is unknown, and the error now names the transfer |
| cad7327 | the same, logging each unanswered command | all checks pass on 57,455 entries and 54 restarts. No command took more than 4 attempts | 105 answers took 2 s or more |
| cad7327 | 13 validators | not checked | a wiped validator took 99 s to backfill and repair 10,134 heights, and the limit is 90 s |
| 18dfd2e | the 8 new benchmark runs | all checks pass | two transfers with the fewest holders, as above |
| 12be9af | all 30 benchmark runs, checked from their files | all checks pass | 9 runs had late transfers |
| 12be9af | 7 validators with an archive, upgraded from 0.2.0 | not checked | the sixth replaced disk took 110 s, of which 104 s were the backfill of 12,264 heights |
| c301cc5 | `--short`, twice | **a regression:** since 6500134, `pelham fund --json` printed no result during an outage. Fixed in 1ee2d4a | |
| 1ee2d4a, a debug build | `--short` with 6 and 13 validators, and with 7 upgraded from 0.2.0 | all 19 checks pass in each | not checked |

None of those full runs finished; [a later one passed](promise-check.md#sixth-check). Both timeouts of a wiped validator were its backfill, at 120 to 150 heights/s, which I did not compare with 0.2.0.

## The last fixes of 0.3.0

A model that wrote none of these changes read each against the invariants. It found no fault in the product, and one weak check.

| change | verdict |
| --- | --- |
| 6ef7cd5, a header share is sent again | Safe: f + 1 final shares include an honest one, which already was a reason to sign. It costs at most one signature a frame. It is not complete: Byzantine validators that send final shares only to the validators that are ahead give those a higher header with f + 1, so they do not sign the lower one again. The wait then ends by its timeout of 30 s, as before. That was read, not run |
| ebd7deb, the timestamp of block 1 | Round 1 still ends. A step reads the clock before or as it proposes, so a validator can always vote for its own proposal; q votes start the stall timeout, and an overdue round ignores the bound. No rule reads whose tag it is |
| 1630a8e, the exit | `run_validator` drops the log's writer before it returns, and no durable write relies on an exit handler. The cause of the signal remains an inference, and no test covers it |
| 94e1a63, the wait for a moved segment | It still fails if a segment never moves, because each iteration raises the height. It bounds the move in heights since the genesis, not in seconds, so on a slow machine it accepts a slower move than before. The test's purpose is the reads after the move, and those are unchanged |
| 85bf10e, a network restart counts as recovery | **Weaker than it says.** It compared the plan's count of intact logs with all honest validators except those never seen recovering. Each other recovering validator thus hid one lost log that the plan counted. The bound now excludes those too. That was found by reading, and no planted bug shows it |

## The object splits and flow control of 0.3.0

A model that wrote none of these changes read each against the invariants. Only the first row's fault was also run.

| change | verdict |
| --- | --- |
| 47b22d8, the copy debt | **A fault, fixed.** Copies of timely bundles were no longer repaid, and the debt does not decay. Byzantine standbys could ask for each bundle of a small bank's file of four full bundles. A debt of 1,056 then remained while the limit fell back to 272, so for about 87 small bundles a lost one would wait 6 s. That part of the debt is now limited by the current load, which leaves a steady large bank's limit as it was. The test is `false_requests_during_a_burst_leave_no_debt_that_delays_a_later_lost_bundle` |
| 47b22d8, upload acknowledgements | Each `Submit` action is written or ends its connection, so an honest gateway's count cannot drift. A gateway that acknowledges early gets more bundles only while every other primary has an unfinished upload, and loses its rank if it drops them |
| 0cfa990, bundles as inputs | No wake-up is lost, and stale bundles are still dropped before each seal. While the core is not polled, admitted bundles stay in memory although the replica has dropped them. Debtors' credit bounds that |
| 556a404 and 0f1647c, the object splits | The same conditions in the same order. No lock is held longer, and no rule reads a tag |
| d297651, the simulator's speed | The set of unsent shares equals the former scan, because only sending ends that state. A single signature is still verified alone. The simulator caches only signatures that have passed |
| 616be50, the authors' limit | It counts stored weight, whose median Byzantine authors do not control. The delay is a median over batches, so late batches that finalize together can lower the limit, but not below the floor that carries the peak load |
| d314c40, surges | Byzantine banks control the median debtor while they are half of the active ones. They can then disable the rule, or apply it to a bank that exceeds its share of over 360,000 a second, and to no other |
| d66d833, receive buffers | They grow only after authentication, and stay below what Linux's autotuning already gave a fast sender |
| 3ae7c9b, concurrent moves | The catalog gains all of the segments or none, and is saved before a file is removed |
| the client's reads, up to b6b5764 | Every cached payload still matches its instruction's hash, and is claimed only for a certified entry. The cache's limit has doubled to 1 GiB |

The edited tests are as strict as before, with two exceptions that follow the product. In 616be50 the limit had to fall at a delay of 17 rounds instead of 14,
and a gateway that has exhausted its push credit may subscribe again at an eighth of the initial credit.

3bceeca then reverted 616be50 and d314c40, because a flood of settling transfers on 120 machines defeated them. This review had not predicted that.
