# Where the slowest bundles wait

## Problem

On 120 machines under attack, the slowest 1% of the transfers spent 691 ms in `batching` against 190 for the typical one, and 204 ms in `receipt` against 49. Without faults they spent 270 ms in `batching` against 92. See [where-the-time-goes.md](where-the-time-goes.md#the-final-code).
The question for the cluster was what those bundles wait for. In a temporary build, each gateway reported its seals, and each client logged every event of every bundle.

All runs have 30,000 transfers/s for 10 s, in three sites 30 ms apart, on machines with much steal time. The attack is `mixed` with `random`. Each figure is one run, whose p99 has about 15% noise. Times are in ms.

## What the trace showed

**`receipt` was a booking error.** A height whose round is split has no certificate of its own, and the benchmark counted its wait for the next one as `receipt`. Counted as `certification`, the receipt takes 6 ms, also for the slowest 1%.

| the slowest 2% under attack, by their first applicable cause | share |
| --- | --- |
| no acknowledgement within 120 ms | 41% |
| a refusal, at once or after 8 rounds | 28% |
| a Byzantine primary that dropped the bundle or withheld its batch | 28% |
| a late seal, or anything after the seal | 2% |

- **A cut-off of 150 ms stalls an upload for up to a second.** The p99 of the acknowledgement was 536 ms. TCP's backoff is the likely cause; its state was not sampled. The attacker cuts off a gateway's connections to all clients but its own bank's, and never a client.
- **The copy budget held back the repair.** Three quarters of a large bank's copies were of bundles that the primary had already sealed, and most of their receipts came too early to be from the copy. Those needless copies raised the least age of every copy to 404 ms at the median and 884 at the p99, and switched the early failover off.
- **Small banks did not use their own validators**, which was [a bug](bug-own-gateway-not-reconnected.md).
- **Without faults, the tail is far or starved gateways.** A large bundle's acknowledgement took 38 ms, and 202 at the p99. Seven starved gateways refused 5% of all bundles.
- **The bundle interval** was 115 ms for a small bank under attack, and 40 for a large one.
- The first three seconds of a load have a p99 that is a third to a half higher, while clients connect and learn which gateways drop bundles.

## Options on 120 machines

The acknowledgement and the seal are those of the ten largest banks, from the signature on.

| under attack | p50 / p99 | `batching`: mean / slowest 1% | acknowledgement: p50 / p90 / p99 | seal | round |
| --- | --- | --- | --- | --- | --- |
| before | 756 / 1,622 | 251 / 1,120 | 43 / 142 / 536 | 159 / 357 / 885 | 149 |
| near primaries with pings | 704 / 1,319 | 218 / 1,106 | 17 / 69 / 394 | 136 / 289 / 665 | 136 |
| those, and standbys ask after one round instead of two | 718 / 1,466 | 241 / 1,143 | 22 / 135 / 651 | 148 / 394 / 884 | 146 |
| those, and half the bundle interval | 683 / 1,286 | 185 / 807 | 14 / 61 / 298 | 127 / 276 / 677 | 143 |
| **without faults** | | | | | |
| before | 243 / 688 | 114 / 1,786 | 38 / 50 / 202 | 79 / 133 / 250 | 68 |
| near primaries with pings | 221 / 340 | 75 / 200 | 9 / 19 / 45 | 54 / 88 / 151 | 65 |

The p99 of 688 is one bank on a machine with 62% steal time. Another build without these changes had 245 / 393 in the same series.

Earlier requests doubled the hedges, from 1,834 to 3,635, so the budget postponed them again. They were dropped.

## A second series

It had the final code: also the own validator's connection, a second failover stage after twice the timeout, and refusals counted against a near gateway. Those three were not timed apart. Small banks now sent 86% of their load to their own site, and a median acknowledgement took under 1 ms instead of 41.

**It confirms no gain.** The small banks' p50 / p99 was 709 / 1,303, against 672 / 1,188 for the starting commit. These machines were worse. In most runs of every build, the starting commit included, one of the largest banks had a machine with 50% steal time or more and fell behind. Except in the last row, starved machines of an earlier run had the Byzantine indexes.

| final code | p50 / p99 | p99 of banks 0, 1 and 2, with half of the bundling wait | round | the frame thread's CPU time in a round |
| --- | --- | --- | --- | --- |
| the starting commit | 779 / 10,027 | | 145 | |
| `mixed` | 741 / 8,258 | 1,374; 1,211; 6,332 | 152 | 59 |
| `combined` | 722 / 2,425 | 3,030; 1,192; 1,190 | 146 | 54 |
| `--hold-ms 400` (void) | 956 / 2,245 | | 177 | 57 |
| half the bundle interval in a slow network (void) | 786 / 2,523 | 2,302; 1,641; 2,153 | 153 | 62 |
| the same on unchosen machines | 808 / 10,617 | 1,503; 1,338; 7,493 | 154 | 63 |

Holds of 100 and 220 ms and `equivocate` did not run.

**The shorter interval was not kept.** It saves a small bank about 30 ms and a large one 10, but doubles the signatures, for about 4 ms of each frame thread's round. The p50 was lower in the first series and higher in the second.

## What stands in the way

- **The largest bank still copies a quarter of its load under attack.** 10 to 19% are hedges of bundles that their primary has sealed, sent at an age of 600 to 900 ms, and the receipt follows after about 300. On a machine near its limit that is what saturates it, as under `combined` above. The limit for a saturated link covers only unacknowledged uploads.
  A standby's request does not say whether the bundle is in no batch, or in one that is slow to become available. With that, the two could have separate budgets. Not tried.
- **A cut-off after the acknowledgement** holds the bundle until the release, or until standbys ask, which takes 350 ms or more. At a hold of 400 ms that was 45% of the slowest 2%.
- **A starved machine cannot carry its bank's load**, whatever the routing: every gateway's acknowledgement took over 1 s there.

## What each part does in the router's model

It has no bandwidth and no TCP backoff beyond twice the cut-off, so it shows copies and lies, not the gain. A bank sends 2,500 transfers/s for 20 s. Cells are the p99 and the copies for each bundle.

| Byzantine gateways | random primaries | near ones, without pings | with pings | 33 of the 40 near ones are Byzantine | that, with the final limits |
| --- | --- | --- | --- | --- | --- |
| honest | 1,000; 3% | 1,000; 2% | 930; 1% | 920; 0% | 920; 0% |
| drop all | 1,100; 5% | 1,150; 6% | 1,110; 3% | 1,320; 10% | 1,290; 9% |
| slow down gradually | 1,100; 5% | 1,120; 5% | 1,110; 3% | **2,680**; 6% | 1,390; 7% |
| honest, then withhold | 1,150; 5% | 1,170; 5% | 1,160; 3% | 1,290; 9% | 1,240; 8% |
| drop, and ask for all | 1,380; 15% | 1,350; 14% | 1,330; 12% | 1,500; 18% | 1,330; 15% |

A majority of near liars can move the client's median latency, so the preference ends on the standbys' evidence alone, and ends for all while most of those tried are failing.
**The cost** is the last column: Byzantine validators in a large bank's own site add up to 290 ms to its p99 while it finds them out. A large bank also has up to four connections for each primary.

## Not built

- **Two copies of each small bundle.** Every validator would check twice as many signatures, on the thread that sets the round.
- **The own validator as a large bank's primary.** It sends about nine times the bundle's bytes over the same uplink.
- **The first gateway to answer among several pings.** Byzantine ones are never cut off, and would win most races.
- **More sources of receipts.** See the booking error.
