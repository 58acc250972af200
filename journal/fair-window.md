# Gateways grant the window's growth

It replaces the fixed allowance of 16,384 transfers in [admission-window.md](admission-window.md).

## Problem

Every client could have 16,384 transfers unanswered before its first receipt, so that the largest bank needs no history. Forty banks at ten times the capacity thus took 350,000, which is 6 s of work.
A trace in the simulator also showed a steady excess. A client estimates the network's rate only from the blocks that hold its own entries, so in an overload the windows added up to 100,000 in place of 60,000.

## Steps

*Simulator:* executors of 47,000 transfers/s, and a surge of 7 s, with one seed. *Processes:* 40 validators and all clients on 16 shared cores, single runs of

    scripts/generate-surge-trace.py --members 40 --rate 10000 --duration 10 --surge-rate 400000 --surge-seconds 2 7 > surge.csv
    pelham-bench run --validators 40 --trace surge.csv --shed --drain-timeout 6 --link-delay-ms 15

Cells are p50 / p99 of the admitted transfers in ms, and in the simulator the worst 5 s as a share of the capacity.

| step | 6 banks, 5,000 to 500,000/s | 13 banks, 30,000 to 100,000/s | 13 banks, 30,000 to 500,000/s | processes |
| --- | --- | --- | --- | --- |
| before | 1,114 / 2,678, 104% | 1,447 / 2,827, 93% | 2,359 / 4,647, 96% | 3,801 / 6,423 |
| gateways report a share, which lowers the allowance | 1,090 / 2,535, 96% | 1,447 / 2,827, 93% | 2,214 / 4,294, 96% | |
| it also bounds the allowance for attacks, and stalled batches keep counting | 1,079 / 1,700, 97% | 1,318 / 1,963, 88% | 1,613 / 2,807, 94% | 3,146 / 5,767; 4,227 / 6,816 |
| the allowance starts at 2,048, and reports raise it 16 times | 1,061 / 2,076, 96% | 1,140 / 1,939, 87% | 1,332 / 2,540, 90% | 1,499 / 2,540; 1,270 / 2,753 |
| 8 times, and to at most 16,384 | 1,075 / 1,599, 97% | 1,168 / 1,783, 92% | 1,322 / 2,198, 88% | |

## Wrong guesses

- **A report that lowers the window suffices.** It did in the simulator. On processes the surge starved the validators, no batch was stored for 1.5 s, and so no report came. Growth must need a report.
- **A batch can leave the count after 16 rounds.** Rounds go on while the executors are behind, so the limit ended just when the backlog was largest.

## The worst 5 s

A simulated executor handles certificates behind the blocks in its queue, so receipts come in groups of 30,000 to 80,000. One group more or less moves a window of 5 s by over a tenth, which is why one cell exceeds the capacity.
The test of a tenfold overload once failed at 88% on another state of the code. The simulator is deterministic, and five seeds give 96 to 104% before this change, so that was probably such a group at a window's edge.

## What remains

A surge of 120 banks can take 245,000 transfers if it also keeps the validators from storing any batch for half a second. Smaller windows lower the p99 further, but then the executors idle between groups.

The debtor's rate, credit and share remain three rules. The rate is network-wide and counts first copies. The credit is local and counts what never enters a batch, which no other gateway sees. The share only orders the queue, and refuses nothing.

## Floods and gateway strategies

One run each of `pelham-bench run --validators 13 --byzantine 3 --attacker random --rate 10000 --duration 6 --link-delay-ms 15 --random-ids --watchers 13`, on 16 shared cores. No honest transfer was late or undelivered, and the p99 of the wait for admission was under 6 ms.

| `--flood` or `--strategy` | honest p99 / max ms | payloads' p99 |
| --- | --- | --- |
| `junk` | 557 / 704 | 565 |
| `reads` | 627 / 954 | 639 |
| `settling` | 688 / 856 | 700 |
| `retries` | 606 / 737 | 614 |
| `censor` | 623 / 827 | 627 |
| `slow-gateway` | 578 / 700 | 594 |
| `front-running` | 688 / 840 | 709 |
| `withhold` | 578 / 676 | 590 |
| `flood` | 643 / 786 | 660 |
| `gateway-flood` | 827 / 967 | 836 |
| `fair-rate-flood` | 569 / 696 | 602 |
| `withdrawn-copies` | 565 / 713 | 618 |
