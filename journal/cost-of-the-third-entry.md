# The cost of a pacs.008's third entry

**Problem.** On 120 machines under attack, the p99 of pacs.008 [more than doubled](cluster-runs-0.8.0.md#sixth-cluster) with the fixes that added [the third entry](bug-copy-under-another-setting.md). The executors took 75% more CPU time for 50% more entries.

**Result.** The entry stays, and a gap remains. The largest bank's machine is at its limit, and the entry costs it about 0.1 of its 4 cores. No change that we tried wins that back.

## Much of the added CPU time was the build

The later commits had been built without link-time optimization. These are microseconds for each payment, in three alternating runs on four cores of a busy machine:

    pelham-bench run --validators 4 --interface iso20022 --random-ids --watchers 0 --rate 5000 --duration 8 --json

| | d62e5c3a, two entries | 741b92e2, three entries | 741b92e2 without LTO |
| --- | --- | --- | --- |
| the connector | 81; 79; 77 | 85; 82; 84 | 111; 105; 108 |
| the client | 61; 56; 55 | 66; 63; 72 | 75; 70; 82 |
| four executors | 13.0; 12.2; 12.2 | 16.0; 15.3; 17.1 | 20.3; 19.5; 23.2 |
| a validator's network bytes | 2,558; 2,543; 2,522 | 2,620; 2,646; 2,621 | |
| its disk bytes | 1,675; 1,671; 1,668 | 1,867; 1,883; 1,888 | |

So an entry takes an executor about 1 us. No function has over 7% of the executor's time, or 5% of the connector's.

## What limits

Most late payments are those of the largest bank, which sends 8,100 a second. These are its own results in the 25 runs of the tenth and the eleventh cluster:

| idle time of its machine | runs with two entries: late payments | with three |
| --- | --- | --- |
| 14 to 26% | 635; 1,615; 4,257; 5,615; 10,418 | 3,921; 4,448; 4,554; 6,151 |
| 10 to 12% | 33,490 | 7,686; 8,863; 11,898 |
| under 10% | 25,577 | 11 runs, from 17,783 to 64,580 |

At equal idle time these few runs show no difference between the versions. With three entries the machine has less of it: 10% on average, against 17%. Its validator takes 0.67 cores against 0.61, and its connector, client and callers take 1.33 against 1.29.
Steal time is half of the difference, at 8.9% against 5.4%. Whether the added load causes that is not known. The later runs also have the other fixes since d62e5c3a.
Once the connector falls behind, refusals and their retries take more of the machine.

## Options

Rate limits, credit and the admission window count payments. The client's router counts weight, in which a key stands for 1 KB of upload: a pacs.008 weighs 4, and the library's transfer 2.

| option | result |
| --- | --- |
| as it is, with 30 primaries | p99 6.3; 2.5; 4.6; 7.7 s, where d62e5c3a had 2.2; 2.9; 6.8; 4.5 s |
| route by the weight without keys, with 15 primaries (the commit "Route a bundle by its weight without keys") | p99 2.8; 6.1; 7.7; 5.1 s. Gateways refused that bank 70 to 85 bundles, against 26 to 30 |
| the same with 22 primaries, as with two entries | p99 8.2; 7.9; 7.7; 6.2 s |
| count no keys in the client's queue only | on one machine, with pauses of 0.6 s: 1,622; 770; 1,146 refusals against 552; 608; 1,061 |
| no copy key under the default, and a look-up | not built. It misses an original that is in flight, and each payment would wait for a read |
| a copy key only once a connector has recorded `unique_transaction_id = false` in the ledger | not built. A paused connector would miss that record, so its absence needs a lease that bundles expire with |
| one entry for the `TxId` and the copy key | not built. It changes the bundle, the ID set and the rules, and cannot apply under rule version 4 |

Such a bank can use [several connectors](../docs/integration/streams.md#several-connectors), on machines of their own.

## Wrong guesses

- **The build explains it.** It explained most of the connector's added CPU time, but the p99 stayed higher with equal builds.
- **The router's weight is the limit.** That bank's uploads did take longer, but they did so in every version once its machine was short of CPU time.
