# The promises of 0.7.0, checked from outside

A model that wrote none of the code under test listed the promises of the manual, and compared them with `tests/promises`.
[The earlier checks](promise-check.md) describe the harness: it records what clients send and receive on real processes, and each check must also report deliberate changes to that record.
All runs shared a machine of 32 cores with builds and benchmarks, at a load average of 100 to 480.

## The list

*New* marks what no run on processes under faults had checked.

| promise | check | under |
| --- | --- | --- |
| A certified transfer is never reverted or reordered; receipts verify offline | `check_finality`, `check_order`, `check_receipts` | all faults; Byzantine validators in `bench` |
| One sequence of blocks; a read is a certified prefix with its height | `check_agreement`, `check_lookups`, `check_balances`, `check_monotonic_reads` | all faults |
| An id pays once, in every interface | `check_uniqueness`, `check_retries`, `identity_checks.py`, `message_checks.py` | all faults, late bundles, key rotations |
| Nothing is certified without a quorum | `check_quorum` | pauses, kills, a partition |
| An old or empty disk catches up first, and casts no second vote | `check_restarts`, `check_data_directories` | wipes, restores, reboots |
| Under 2 s outside outages | `check_latency`, `check_resumption`, `check_freshness` | 6 to 24 validators |
| An open payment gets one final entry, by a decision or at its deadline | `check_final_entries`, `check_decisions`, `check_reports` | all faults; *new:* cut-offs |
| Limits, floors and available balances hold; a link settles whole | `check_limits`, `check_balances`, `check_links` | the same |
| *New:* a queue keeps its priorities and order, and a funded head settles | `check_queues` | the same |
| *New:* a freeze and a sign-off hold, and only administrators unfreeze | `check_flags` | the same |
| *New:* an indirect participant's limit holds, and a repeat keeps its ACSC | `check_directory` | the same, while the bank moves between members |
| A day's statement and totals are the ledger's; *new:* each entry's date | `check_statements`, `check_business_dates` | a cut-over during the faults |
| Funding requests; *new:* the operator's funding and its repeats | `check_reports`, `check_payments_are_ordered` | all faults |
| *New:* a partition has exactly its share of a stream | `check_partitions` | pages from any connector; a split; blocks with counts for each partition |
| *New:* the observer's blocks and stream are the ledger's, and its staleness is true | `check_observer_reads`, `check_observer_statuses`, its audit | all faults; it is killed, wiped and damaged |
| *New:* damage gives no wrong answer, and is repaired | every read, and the final audits | flipped bits in four history files and the batch log; deleted archive objects |

The seven new checks report 18 mutations. Only the full form runs them.
Not checked here: throughput, the hidden proposer, more than 24 validators, S3, an observer beside Byzantine validators, and that the directory's *current* member is the one that is paid.

## Defects

| found by | defect | fix |
| --- | --- | --- |
| `check_directory` | **A settled pacs.008 got RJCT AM05** when it was sent again after its creditor bank had moved: 541 of 1,478 answers. The repeat resolved another member | [55fb4c11](last-wrong-answers.md) |
| 1 of 200,000 payment seeds | A pacs.028 for a settled return of an earlier release got RJCT, if the key was lost between two reads of that request | the same commit |
| the streams' comparison | An entry from before the first cut-over gains a business date once there is one | none: it is the UTC date, and the manual says so |
| the long simulations | A test that expected a late bundle found none in its 576 runs | it now bounds their share at 1% |
| the harness | Each command with a wrong clock left a semaphore, on which a later `faketime` with the same pid fails | it removes them |

## Returns that stayed PDNG for 90 s

That ended four runs here, for two reasons.

**Lost payloads.** `restart_network` deletes three of six disks, which is more than f + k. In one run, two of the survivors had just been paused, so about 100 heights had one chunk left, and needed two.
The manual allows that loss. A return reads its original's payload, so it stayed pending, and a stream stops there too. The short form has the same faults, so it could fail by its seed.
The fault now waits for chunk repair first. With that order forced, the old harness fails and the new one passes.

**Too many round trips for the harness's timeout of 3 s.** Behind a proxy with a round trip of 200 ms, five of each took:

| request | seconds |
| --- | --- |
| a pacs.008 | 0.25 to 0.69 |
| a first return, by `OrgnlUETR` | 2.13 to 2.25 |
| a second return, by location | 2.74 to over 3 |

So a return makes 11 to 15 round trips in sequence, and an attempt that times out keeps nothing. At a load average of 340 a balance read had a median of 0.6 to 0.9 s, so hardly any attempt could finish.
Two more runs had such reads, one after it had lost 70 s in a network restart. A connector's default timeout is 60 s. This is not fixed, and the short form can still fail so on a starved machine.

My wrong guess was the client's download window, because a stream of that connector logged that no validator had sent a payload. The other members' connectors were as slow.

## Other runs that did not finish

| run | ended by | since then |
| --- | --- | --- |
| `scheme`, on disk | two backfills had 9,500 of 10,200 heights after 90 s, with fsyncs of 0.3 s for segments of 64 KiB | the data is in tmpfs. The limit is unchanged |
| 13 validators | one of 13 concurrent watches of 56,591 payloads exceeded 180 s. Alone it took 40 s | the timeout applies to each line. A second model checked that change, and the wait for repair |

## Results

Each part ran by itself with `--only`, so **no single `tests/promises/run` has passed.** No answer was wrong on e25759ed.

| check | f23d97e8 | e25759ed, after the last change of behavior |
| --- | --- | --- |
| 6 validators | passed | the 21 safety checks passed; 206 of 39,847 answers were late, up to 6.1 s (starved) |
| 13 validators | all faults ran; ended at the final watch | passed on e10bdf17: 24 checks and 46 mutations, with a maximum latency of 0.64 s |
| 7, upgraded from 0.6.0 | not run | a timeout (starved); then the 21 safety checks passed, and 1 of 13,702 answers took 2.11 s |
| `identity` | two timeouts; passed with the wait for repair | two timeouts (starved); passed |
| `messages` | passed | passed |
| `scheme` | found the AM05; passed on 6b22e439 | a timeout (starved); passed |
| `bench` | 30 of 30 | safety held in all 90 runs. Latency: 12 of 30 (starved), 21 of 30, and 30 of 30 at a load average under 80 |
| simulator, fresh seeds | 10,000 from 1799556890000 passed | 2,135 from 1799562190000 passed; then it was stopped. Among at most 3,000 more on e10bdf17, 1799565762891 failed with pending bundles, and is not traced |
| model check, nine searches | no fork | no fork |
| payment model, fresh seeds | 1 of 200,000 failed | 30,000 passed |
| long simulations | both handovers at n = 120 passed | the new bound passed, with no late run; the handovers were not repeated |

A run that fails a check runs no mutations. Repeats on e25759ed kept their seeds and limits.
*Starved* was my mistake: I pinned those runs to 12 cores that two simulations and other scripts also used, and balance reads took up to 3 s.
To exclude a regression, eight benchmark scenarios then ran on both commits at once. Five were late on f23d97e8 and four on e25759ed, with maxima of 6.9 and 6.8 s.

Model testers' 154 [earlier reproductions](changed-reproductions.md) also ran on e25759ed, with the adaptations of that entry and of [the next](regression-cases-of-0.7.0.md). Four storage cases needed the new log messages and file names.
148 pass, three of them only after their set-up had timed out in a starved run.

| the other six | why |
| --- | --- |
| a copy under another registered element pays twice; no network restart from backups before a committee change | known issues |
| a repeat after a key loss stays PDNG | [a decision](last-wrong-answers.md): its ACSC could have been another payment's |
| two need releases 0.1.0 and 0.2.0; one's set-up also failed on 0.6.0 | not run |
