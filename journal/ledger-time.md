# Ledger time from the readings in batches

Supersedes `clock-steps.md`, `reboots-during-clock-step.md`, `backdated-first-block.md`, `timestamp-identifies-a-skewed-proposer.md`,
`slow-clock-counts-as-voting.md`, the other entries on the clock guard, and the clock rules in `adoption-threshold.md`.

## Problem

Ledger time was the highest proposer's clock, in whole seconds, and voters checked it against their own clocks.

- One validator 4.5 s ahead made the network reject payments seconds before their deadlines, on real processes.
- A skewed clock showed in certified blocks, which identified their proposer.
- The check could split a round for ever, so it had a waiver, which admitted wrong times.
- The guard inferred peers' clocks from one-way proposals, so delay looked like skew. It had 452 lines with its tests, and five known issues.
- A wrong time stayed for good.

## Options

Only the last was built. The others were rejected by argument.

| option | verdict |
| --- | --- |
| The proposer takes a quantile of readings that it has received | Voters must still check it against a clock, and a Byzantine proposer still leads by the margin |
| Signed readings in the block | 120 signatures in every proposal, and their choice identifies the proposer |
| Offsets measured by round trips | It fixes the guard, but not the proposer's power |
| **Each batch has its author's reading; the ledger takes the (f + k + 1)th highest latest one** | Batches are already authenticated and agreed. Votes read no clock |

Details that mattered:

- **The latest reading by round, not the highest.** Otherwise clocks that were wrong at different times add up to f + k + 1. It also makes a repeated batch change nothing, which execution needs because it may skip one. A property test checks that.
- **A batch without bundles takes the previous round's name.** With the current one, a bundle that arrives in an idle round would have no name left, could not wake the peers, and would wait up to 1 s.
- **Idle rounds stay at 1 s,** so an idle author sends one reading a second, not two. Half-second rounds would double the idle history to gain 1 s of lag in blocks without entries.
- **The gateway's progress tracker ignores such batches,** except as the second version of an equivocated name.

## Lag

The true time at a block's first certificate, minus its ledger time, for blocks with entries. Simulator, n = 40, a round trip of 30 ms, two seeds of 12 s.

| load | attack | blocks | p50 / p99 / max ms |
| --- | --- | --- | --- |
| 500 bundles/s | none | 470 | 163 / 166 / 216 |
| 500 bundles/s | `moving`, `mixed` | 339 | 156 / 248 / 274 |
| 10 bundles/s | none | 234 | 242 / 564 / 564 |
| 10 bundles/s | `moving`, `mixed` | 320 | 321 / 587 / 628 |
| 10 bundles/s | `slow-clocks`, `false-clocks` | 220 | 373 / 546 / 579 |
| one in 3.3 s | none | 8 | 388 / 415 / 415 |

Seven real validators of a development build, at 88,000 transfers/s on an overloaded machine: 79 samples of `clock_offset_ms` had a median of 188 ms, and a maximum of 1,526 ms.
That metric includes the time since the last block. Nothing was run with 120 validators.

## Cost of an idle ledger

One real validator of a development build, one run of 30 s for each row, on a busy machine. The first rows are the same build with no batches after the first.

| | n | CPU | batch log, B/s | history, B/s | all writes, B/s |
| --- | --- | --- | --- | --- | --- |
| no readings | 13 | 3.3% | 136 | 548 | 15,560 |
| | 28 | 3.5% | 528 | 605 | 16,848 |
| readings, normal fsync delay | 13 | 3.8% | 15,247 | 1,332 | 38,426 |
| | 28 | 4.3% | 19,104 | 2,240 | 43,590 |
| **readings, one fsync a round** | 13 | 3.7% | 4,094 | 1,332 | 28,549 |
| | 28 | 3.8% | 4,094 | 2,247 | 29,600 |

The wrong guess was that the records would dominate. Each fsync pads the log to 4 KiB, and an idle round had four. Extrapolated to 120 validators, a round takes 16 KiB of log and 8 KB of history: 2 GB a day.
If that matters, shorten the 61 bytes of a batch's reference in the history, and the 42 of its id in the logged block.

Readings change the state in every block. A height without entries therefore stores a delta of about 60 bytes, where the whole state has 16 bytes for each account.

## Steps, and the reset

The guard keeps only the monotonic clock. It infers nothing from peers, except that a reading behind ledger time is slow. It never follows a step back because of ledger time: a halted ledger looks the same.

One guarantee is weaker. The old guard withstood reboots with wrong clocks while f + k + 1 validators kept running; now f + k + 1 wrong readings suffice. A reboot cannot tell a wrong clock from an outage, so the remedy is the reset.

| for the reset | why not |
| --- | --- |
| The action names the new time | Approvals can take hours, and operators could backdate payments |
| Discard readings by round alone | An author that has not executed the reset still holds back the correction, so its later rounds are wrong too. A reading names the last reset instead |
| Take the (f + k + 1)th highest of the first q readings | Built first. A model reviewer showed that f liars and one slow clock then choose it. It now needs f + k + 1 readings within 2 s |
| Wait for 2(f + k) + 1 readings | That is more than q |

A statement's time bound is the last block before that time. With the first block after it, all entries up to the wrong time would fall into one future day.
The last one can move while the ledger is ahead, so the client refuses bounds in its own future, and all bounds while a reset is pending. If its clock is wrong too, it has no evidence, and must fetch those statements again.

## Late settlement after a halt

Batches from before a halt carry old readings, and new ones need two rounds. So even honest proposers settled them late. They now omit bundles for four rounds.

- A ledger rule that expires a bundle by its own batch's reading would give one fast clock that power again.
- An author that holds back overdue bundles does nothing for batches that are already sealed, or against a Byzantine author.
- The first version counted round numbers, and exempted validators that had skipped rounds. But such a validator can be the one that ends the halt. It now counts the rounds that it opens.

A block that was proposed before the halt still settles late, and so does a Byzantine proposer's in the first rounds. Only a vote that reads a clock could prevent that.

## Expiry times from before a reset

A test reproduced that funding which was proposed with `--valid-hours 1` while ledger time was a day ahead stayed valid for 25 hours after the reset, and settled.
`approve` now refuses a proposal whose header is below a decrease of ledger time. The ledger enforces that [from rule version 5](bug-approval-outlives-time-reset.md).
For the same reason a transfer's default lifetime is not shortened. An explicit deadline is signed as it is given, so no reset moves it.
