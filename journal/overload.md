# Overload, cold starts and false hedges

## Problem

On 30 two-core VMs at 120,000/s, about their capacity, one run fell to 2,400/s with 116,000 refusals for 20,000 bundles. Gateways seal all that
they have queued, so excess load lengthens rounds before anything is refused. Each refusal then uploaded the payload again, at once.

[executor-overload.md](executor-overload.md) has later changes, for 120 machines.

## Method

    taskset -c 26-31 pelham-bench run --validators 24 --tick-ms 20 --client-threads 4 --drain-timeout 3 --duration 16 --rate RATE

Data was on tmpfs, and the generator had a raised priority: without it the generator starves first, which hides the collapse. Other jobs shared
those six cores (load average 30 to 1,000), so capacity moved between about 45,000 and 95,000/s. Each figure is one run. They show collapse or
stability, but cannot resolve 10% of throughput. "Model" is the seeded router model of [gateway-routing.md](gateway-routing.md).

## What each change gained

| change | measured at | before | after |
| --- | --- | --- | --- |
| congestion window, with backoff from a bundle's third refusal | 120,000/s, `max_batch_weight` 8,192 | 3/s, 147,635 refusals | 60,662/s, 4,013 refusals |
| a gateway's load limit halves at a refusal, and its pause is a measured round | 120,000/s, `max_batch_weight` 2,560 | 27,414 refusals for 10,253 bundles | 6,715 for 11,657 |
| a second witness instead of a hedge for a caught carrier's other bundles; deadlines that also wait for a multiple of the mean; a lower speculative limit | 55,000/s | 2,107 hedges and 1,037 speculative copies for 8,713 bundles | 338 and 199 for 9,240 |
| the same | model with split rounds, 2,500/s | 19.9% hedges, max 13,330 ms | 1.8%, max 3,390 ms |
| a second witness while nobody is trusted | model, liars, 2/s, worst p99 | 3,240 ms | 2,360 ms |
| a new witness after a late receipt | model, liars, 2/s and 50/s, worst p99 | 4,180 and 2,500 ms | 2,200 and 1,900 ms |
| retracting the blame of a carrier that had delivered | model with split rounds | | no measurable change |
| `Busy` | `node` mode, 24 machines on loopback, 24,000/s | gateways accepted 0 to 19,000 transfers | 5,000 to 12,000 |

The last row is weak evidence: both runs were starved of CPU, and the second also had the smaller `max_batch_weight`, which spreads load by refusals.
`Busy` exists for 120 machines at 500,000/s, where 32 clients of the largest bank would each send 1,000/s to its validator, eight times the mean.

With all changes and `max_batch_weight` 2,560:

| offered | certified, whole run | certified, seconds 6 to 15 | refusals for each bundle |
| --- | --- | --- | --- |
| 75,000/s | 44,719 | 52,000 | 0.25 |
| 90,000/s | 38,919 | 45,000 | 0.59 |
| 180,000/s | 59,241 | 79,000 | 0.69 |
| 360,000/s | 52,606 | 77,000 | 0.82 |
| 150,000/s, before any change (18 s) | 8,229 | 8,000 | 11.8 |

In a trace where 4 banks offered 119,000/s and 20 banks 50/s each, the cluster certified 83,913/s, and after the first 6 s the small banks had
a p50 of 1,065 ms and a p99 of 1,754 ms. Banks that offered 2,400/s each, about an equal share of the capacity, did fall behind.

## Choices

- **Delay is the signal, not refusals.** A coalition can refuse whatever it likes, so refusals only limit the gateway that sent them.
  To shrink a window it must make most receipts take over 1.5 s.
- **The window is at the caller**, as the size of the memory semaphore. Excess transfers are never signed, encoded or uploaded.
- **Not built: gateways that shrink their batches, and credit in heartbeats.** A gateway cannot tell long rounds that volume caused from those that an attacker caused, and a floor
  that keeps 30,000/s under attack is above a small cluster's capacity. A member that does not use this client is therefore limited only by the gateways' queues.

## Wrong guesses and costs

- **A target of 1 s is far above any latency under attack.** 120 VMs under full attack had a median of 1.0 s. The target is now 1.5 s, and the window closes only at 2 s.
  The price is a larger first backlog: a step to several times the capacity certified almost nothing for 2 to 4 s.
- **Ten seconds without an overdue bundle mean that congestion is over.** A full window can stay just under the target, and resetting it caused a latency spike.
- **Speculative copies are cheap.** All clients make them in the same second. Switching them off took the first second's p99 at 30,000/s from 1,376 and 950 ms to 442 and 557 ms.
  They cannot go, because only a copy helps against a gateway that shows its batches to too few peers. Their limit for a heavy client fell from 864 plus half a second of load to 608,
  and their number from about 800 to 229; noise hid the effect on latency. In the model the largest bank's median p99 against withholders rose from 1,070 to 1,510 ms.
- **Two carriers are enough for every first bundle.** At 50/s against liars the worst p99 rose from 1,660 to 2,500 ms, so the lightest bundles keep three.
- **Keeping a carrier trusted after a late receipt, and hedging through one gateway,** cut hedges from 1.8% to 1.3% in the model and left the tail unchanged. It would favor a gateway that earns trust and then withholds, so it was dropped.

## The model after these changes

p99 of the median and of the worst run, in ms (`print_attack_table`). The constants were tuned on these seeds.

| Byzantine gateways | 2/s | 50/s | 8,100/s |
| --- | --- | --- | --- |
| drop half | 960, 1,400 | 1,060, 1,540 | 1,010, 1,070 |
| show batches to too few peers | 880, 1,600 | 940, 1,420 | 1,510, 1,590 |
| drop, and lie for each other | 960, 2,200 (was 4,320) | 940, 1,900 (was 1,660) | 990, 1,250 |
| only heartbeats | 920, 2,080 (was 3,420) | 940, 1,900 (was 2,020) | 1,010, 1,130 |

With rounds of 150 ms, a fifth of them split (`print_slow_attack_table`), 0.20 to 0.22% of bundles take over 2 s with honest gateways, and 0.21 to 0.35% with mixed Byzantine ones.
