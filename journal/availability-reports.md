# Telling clients when a quorum holds their bundle

## Problem

At 120 validators the worst bank's p99 was 2.0 to 2.6 s under three attacks whose overall p99 was 1.0 to 1.2 s. The bundle log
(`PELHAM_LOG=pelham_client::bundle=debug`) showed one pattern, on one machine and on 120: a witness reported the bundle in a batch, and then nothing
happened for 1 to 2 s. The batch had no quorum, because its author had sent it to too few validators, or was cut off just after sending it.
Under full attack the 10 validators that rejoin are needed for the quorum, and only the author has their chunks.

The client could not tell that from a run of split rounds. So it hedged both cases late, at the receipt's deadline, and the needless hedges used up its budget.

## Choice

A witness now sends a second report, `Available`, when the batch has q READYs. At least f + 1 of those are honest, so every honest validator will propose the batch.
q ACKs would be known a step earlier, but a Byzantine author can show them to the witness alone. Before that report a silent carrier causes a failover, and
4 blocks cause a hedge. After it a late receipt causes only an `Await` at another witness.

## Real processes

`pelham-bench run --validators 120 --rate 5000 --duration 12 --byzantine 33`, one run a row, on a shared machine. The first three rows had their data on tmpfs.

| case | code | p50, ms | p99, ms | worst bank's p99, ms | hedges |
| --- | --- | --- | --- | --- | --- |
| `withhold` + `alternate` | before | 695 | 1,262 | 2,163 | 160 |
| | `Available`, and the first demotion rule below | 565 | 903 | 1,275 | 129 |
| | the same, an earlier run | 560 | 895 | 1,212 | 158 |
| | final, with unrelated changes to the validator | 493 | 829 | 1,318 | 149 |
| `lie` + `alternate` | final | 489 | 848 | 1,028 | 2 |
| `mixed` + `traffic` | final | 571 | 934 | 1,106 | 76 |

Two more runs of the old code under `withhold` coincided with builds, and had 3,457 and 3,785 ms for the worst bank. Changes of the routing cannot explain all of the lower
median, so some of the first difference is probably noise too.

Under overload (60 validators on 8 cores, 100,000/s offered) hedges fell from 2.2% to 0.3% of the weight, and `Await`s from 1.96 to 1.07 for each bundle. With 24 validators
on 6 cores they fell from 1.5% to 0.9%. Neither set-up reproduced the 30% that was seen beyond the ceiling of 120 machines.

## Each change in the model

The model of [gateway-routing.md](gateway-routing.md) gained gateways that deliver and then withhold (*defecting*), gateways that slow down, and an attacker who cuts off the client's
own gateway and first standby in turn. Each row adds one change. The constants were tuned on these seeds.

| change | scenario | before | after |
| --- | --- | --- | --- |
| `Available`, with demotion after any silence | 150 ms rounds, defecting, 250/s: bundles over 2 s; max | 9.31%; 13,140 ms | 1.26%; 3,590 ms |
| | 150 ms rounds, alternating, 250/s | 0.52%; 3,290 ms | 0.12%; 2,540 ms |
| | 150 ms rounds, honest gateways: hedges | 0.9% | 0.1% |
| | withholders, 8,100/s: median run's p99 | 1,510 ms | 1,010 ms |
| a confirmation and a second witness for each attempt, not only the first | liars, 2/s: over 2 s | 0.264% | 0.167% |
| a penalty for a false `Available` | liars, 50/s: worst run's p99 | 2,020 ms | 1,540 ms |
| a later available bundle replaces the block count | defecting, 2,500/s: over 2 s | 0.71% | 0.37% |
| demotion after blame, and only after 800 ms of silence | defecting, 2,500/s: hedges | 6.0% | 5.0% |
| | a move every 150 ms: load at the 33 gateways that are never silenced | 79% | under 27.5% |
| deadlines limited by the time between blocks | slowing gateways, 250/s: p50, p99 | 1,790, 3,040 ms | 940, 1,990 ms |

One result is worse than before. At 2 transfers/s against gateways that send only heartbeats, the worst of 120 runs has p99 3,100 ms instead of 2,080, and 0.17% of bundles take over 2 s.
Against liars it is 2,260 ms instead of 2,200.

## Wrong guesses

- **`Available` can be believed.** Asking only for confirmations let colluding liars take the worst p99 from 1,900 to 3,220 ms at 50/s. A late receipt is still hedged if neither the witness nor a carrier is trusted.
- **A gateway that was just silent should rank last.** An attacker silences only honest gateways, so on 120 machines this rule gathered the clients at a few Byzantine ones.
- **Deadlines should follow the mean delay of recent bundles.** A client with one gateway measures that gateway, which can raise the mean at will. Hedges came after 1.5 to 2 s.
- **A copy without a receipt after 36 blocks is lost.** Free hedges from then on multiplied the load by 1.58 when every gateway queued for up to 5 s, so the limit stays at 64.
- **Speculative copies are no longer needed.** One carrier fewer saved about 2% of the load, but the worst p99 against liars at 50/s rose from 1,540 to 2,140 ms.

Not built: two carriers for every light bundle. The median bundle has 2 transfers, so that would nearly double the signature checks.
