# A flood of settling transfers makes honest ones late (open)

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

**Left to try.** A floor that follows each executor's measured speed *before* a flood, or a ledger setting for it. A debtor's credit could also grow more slowly, at the cost of a large bank's bursts.

**Tests.** `known_issue_flood_of_settling_transfers_overloads_slow_executors` is expected to fail. `flood_of_settling_transfers_delays_no_bank_if_the_executors_keep_up` passes.
