# A large bank's uplink collapsed

It extends [slow-uplink.md](slow-uplink.md). The runs are in [cluster-runs-0.7.0.md](cluster-runs-0.7.0.md#third-cluster).

## Problem

On some clusters of 120 machines, the largest bank's p99 under attack was 7 to 17 s, and on others 1.3 s. We first took it for a regression by the upload probes.
Bundle logs and TCP samples showed a congestion collapse that 0.6.0 has too. The bank's machine sends about 300 Mbit/s: 130 of bundles, 30 of copies, and its validator's share. When steal time or a cap left less,
17 BBR connections overfilled the link. Acknowledgements took 2 s at the median, 18% of the bytes were retransmissions, late heartbeats closed 99 connections in 15 s, and 28% of the uploads were copies.
The link still carried about as many bundles as the bank offered, but too many were the same ones.

Probes did not prevent that, partly because one to the bank's own validator crosses no uplink and is always prompt.

## Options

A model has a link that connections share, a third of them with ten times the others' share, and standbys that ask for each unfinished upload. Cells are the settled share of the link's capacity and the p99 in ms. The share cannot exceed about 0.95, because of the bundles in flight at the end.

| design | link at 0.5 of the load | 0.8 | 0.95 |
| --- | --- | --- | --- |
| no window | 0.74; 4,300 | 0.83; 3,260 | 0.86; 3,010 |
| a window of 2 MB and what was acknowledged in the last four reordering times | 0.87; 2,910 | 0.89; 2,430 | 0.88; 2,360 |
| and no copy of an upload for four such horizons after the window was full | 0.82; 3,480 | 0.88; 2,410 | 0.87; 2,320 |
| the same for twelve | 0.85; 3,050 | 0.90; 3,110 | 0.89; 3,180 |
| **3 MB and five reordering times** | **0.87; 3,640** | **0.88; 2,760** | **0.86; 2,680** |
| 4 MB and five | 0.82; 4,090 | 0.86; 3,070 | 0.87; 3,040 |

With equal shares the model hardly collapses without a window, and it has no packet loss, so it understates the problem.

On 120 machines, the largest bank's link was capped at 280 Mbit/s, and its machine had 14 to 19% steal time. The window had 2 MB. These are that bank's bundles, from their signature on, in runs of 15 s.

| | median acknowledgement, ms | copies for each bundle | p50 / p99 ms | new transfers taken |
| --- | --- | --- | --- | --- |
| window | 382 | 0.33 | 1,935 / 5,193 | 86,659 |
| no window | 1,649 | 0.63 | 2,702 / 10,219 | 111,044 |
| window | 338 | 0.27 | 1,972 / 4,276 | 95,862 |

So the window halves the copies and the latency of what is admitted, but **adds no goodput**: all three runs left 42,000 to 48,000 transfers unanswered. The machine was more idle with it, so we widened it to 3 MB.
A bank whose machine cannot carry its load still falls behind.

## Fewer bytes

The same machine received each receipt six times, which is 32 Mbit/s for plain transfers, and three times that for pacs.008 with its two keys.
A standby now sends one outcome for each instruction, and the client restores the entries from its own bundle. Fewer standbys would have saved as much, but would delay about 3% of the receipts under attack.

## Wrong guesses

- **The probes are the regression.** Without them the capped run had a p99 of 13.6 s, against 16.9 s with them and 16.6 s for 0.6.0.
- **Large bundles slow the rounds.** A gateway sends 5 MB for one of 250 transfers, and no voter is spare. But at a tenth of the load, rounds were only 8% faster.
- **More primaries spread the load better.** With four times as many, three of three runs collapsed, against one of three with the default. More connections share the link worse.
