# A window for each client

It supersedes the client's backpressure in [overload.md](overload.md) and [large-banks.md](large-banks.md).

## Problem

A client stopped once an eighth of a second of its load was 1.5 s old. By then it had admitted 1.5 s of *any* offered load, and then it oscillated. Admitted transfers waited 15 to 20 s.

## Design

The window is what the client has settled in 1.2 s, which covers every bottleneck with one measurement. Two allowances keep it from throttling the promised load, because an attack raises the latency too:
16,384 transfers for a client without history, and a longer horizon while the whole network settles under 50,000/s.

## Steps

The simulator with 6 validators whose executors handle 47,000 transfers/s in full bundles. The load rises from 85% to 2 or 10 times that for 10 s. Cells are the p99 and the maximum of admitted transfers in ms, and the worst 5 s as a share of the capacity. One seed, and other changes landed between rows.

| step | 2 times | 10 times |
| --- | --- | --- |
| the window, with both allowances added to it | 2,575, 5,660, 94% | 6,454, 13,665, 88% |
| the greatest of the three; queued bundles age | 1,923, 2,142, 96% | 3,922, 13,875, 89% |
| a bundle that is not sealed in 8 rounds is refused; refusals end the allowances | 1,790, 2,309, 95% | 3,966, 4,245, 91% |
| a refusing gateway gets one upload, and one more for each acknowledgement | 1,573, 2,025, 93% | 3,845, 3,918, 93% |
| at most 4,096 transfers wait in the client | 1,552, 1,905, 94% | 2,947, 3,900, 87% |
| a backlog halves batches in 100 ms and doubles them in 1.5 s, not 250 and 750 ms | 1,469, 1,834, 97% | 2,783, 3,857, 91% |
| the longer horizon in its final form | 1,484, 1,834, 97% | 2,882, 3,902, 91% |

The fourth step cut refusals, each of which is a wasted upload, from 16,314 to 3,702.

## What failed

- **Deleting the limit on own batches,** to leave one limit for authors. The worst 5 s fell to 78% at 10 times, and to 37% with slower executors, because sealing then stops until the executor is idle.
- **Moving that limit into the advertisements,** so that it also binds Byzantine authors. Four pairs of time constants gave 57 to 83%. The median adds two rounds to a loop that is already slow.
- **A share of 64,000 pending transfers** as the second allowance. That is 1.9 s at the peak load, so a saturated machine under attack had a mean of 450 to 750 ms before admission.
- **More primaries in long rounds,** whose authors' limit is lower. With 120 validators on 16 shared cores under attack, refusals fell from 51 and 59 to 1 and 11, but the p99 was 6.8 and 6.2 s against 5.8 and 5.7.
- **Merging credit into the rate.** Not built. A needless copy would have to cost about n times its weight, and the honest largest bank's hedges would then exceed its rate.

## What remains

**The onset.** Until the first receipt or refusal, an overloading bank looks like the largest honest one, and every bank has that allowance. On real processes, 40 validators on 16 shared cores settled 48,000 to 61,000/s whether 100,000, 250,000, 600,000 or 1,000,000/s were offered.
But the p99 of admitted transfers in those runs of 8 s was 2.7, 4.8, 7.2 to 8.1, and 10.2 s. The limit of 4,096 did not change that. Counting refused bundles toward it gave 8.9 s at 600,000/s, and unacknowledged ones too 6.1 s. Neither was kept, because one of two runs under attack then had twice the wait before admission.
Gateways see the whole network's uncertified load within a round, so they could report a fair level to which clients limit the allowance. That is the next design to try.

With one debtor at 3.5 times a capacity of 17,000/s, the p99 was 1.1 s.

Refused bundles still cost two to four uploads each in a deep overload.
