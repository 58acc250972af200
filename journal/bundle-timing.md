# When to form a bundle

## Problem

A transfer waits up to a round for its bundle, and the bundle up to another round for the gateway's next seal. On 120 machines a round took 83 ms, so the two
were about 80 ms of a 402 ms median. More frequent bundles shorten the first wait, but every validator checks every bundle's signature.

## Options

Both waits together, in a Monte Carlo model with rounds of 83 ms on average and at least 50 ms. Each cell has the p50 and p99 in ms.

| bundles | for each round | rounds vary by 3 ms | by 10 ms | by 20 ms |
| --- | --- | --- | --- | --- |
| every 80 ms | 1.03 | 82, 152 | 82, 157 | 82, 178 |
| every 50 ms | 1.64 | 67, 125 | 67, 131 | 67, 156 |
| every 25 ms | 3.25 | 54, 103 | 54, 111 | 54, 139 |
| 76 ms after the last seal | 1.0 | 49, 94 | 66, 168 | 83, 190 |
| 65 ms after the last seal | 1.0 to 1.06 | 59, 103 | 60, 124 | 67, 173 |

Timing by the seal gives about the latency of 1.64 bundles a round at the cost of one, if the margin follows the variation. On 120 machines a fixed 50 ms, with unrelated changes,
made 4,300 bundles a second and took validators to 0.44 cores, against a limit of 0.5. The gateway therefore reports each bundle's round and time in the queue (`Sealed`), and the client predicts the next seal.

## Measured

Without faults, on a shared machine, with data on tmpfs. Each pair of figures is one run's p50 and p99 in ms. The number of bundles differed by under 2%.

| set-up | one bundle for each configured round | timed by seals |
| --- | --- | --- |
| 120 validators, 5,000/s, a margin of 24 ms | 369, 493 | 343, 459 |
| 40 validators, 10,000/s, `--tick-ms 40`, a margin of 12 ms, alternately | 224, 306; 228, 310; 224, 305 | 234, 317; 220, 297; 220, 298 |

The final rule, which follows the mean round, gave 359 and 485 ms in the first set-up, on later code and with no run to compare. So the gain is small: from nothing to 30 ms, and less than the model's.
Banks above 1,000 transfers/s use several gateways and are not timed, and a missed seal costs a whole round. The mechanism's other use is that the rate of bundles follows the real round instead of the configured one.

## Wrong guesses

- **The interval between two reports is a round.** A small bank skips rounds, learned a multiple, and then kept skipping them: p99 570 ms instead of 493. The report now has the round's number.
- **The shortest recent round is a safe period.** On 120 machines that was the configured minimum, and reports arrived after the next bundle was due. Clients sent bundles 38 ms apart, also in
  rounds of 170 ms. The period is now the mean round, and the shortest one sets only the margin.
