# A cost model for the simulator

Packets, cryptography and fsyncs were free in the simulator, so it showed none of the queueing that sets a round's length. A run on 120 machines costs 8 core-hours a minute, which is too much for screening ideas.

With `--cpu-percent 100`, a machine has two serial resources: the frame thread and the network stack. `testing/simulator/src/costs.rs` has the times. Machines differ by up to a factor of two,
and an fsync is log-normal with a median of 2 ms and a p99 of 15 ms. Each packet is charged 120 / n times, so a broadcast takes as long at n = 24 as at 120.

## Against the machines

The model is n = 24, 12 seeds of 10 s. The machines are 120 of 4 cores at 30,000 transfers/s, one run each, at cad7327. The model's latency runs from the gateway to the first
certificate, so it lacks the client's bundling and the receipt.

| case | round, ms: model | machines | p50 / p99 ms: model | machines |
| --- | --- | --- | --- | --- |
| no faults | 74 | 67 | 283 / 337 | 299 / 412 |
| `mixed`, `random` | 107 | 119 | 401 / 765 | 573 / 1,054 |
| `mixed`, `rotate` | 131 | 122 | 496 / 971 | 568 / 920 |
| `mixed`, a moving rotation | 134 | 132 | 505 / 989 | 648 / 1,142 |
| `mixed`, `rotate` by pauses | 101 | 175 | 370 / 682 | 867 / 1,566 |

Rounds agree within 11%, except under pauses. At n = 24, k is 2, so a victim is paused for 30 ms and not 150. Use `--silenced 10` for pauses.

## What it misses

- Bytes are nearly free, and its load has no payloads. It did not predict that the busiest 2-core machines saturate.
- Batches are sparse without `--rate`, so it overrates changes to the batch log's timing.
- A simulated second takes 0.7 s of CPU time at n = 24, and 3 s at n = 48. With 12 seeds, means of unrelated variants differ by up to 2%, and p99 by 10%.
