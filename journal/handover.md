# The handover between committees

Execution lags agreement without bound, and under a rotating attack the victims vote for minutes without executing. So the old committee cannot know
in time which block ends its epoch, and a victim cannot learn the new committee from its own ledger.

| option | result |
| --- | --- |
| stop agreement at a height announced in advance | unsafe unless votes wait for execution, which the victims cannot do |
| start the new epoch at a distant round | height equals round |
| restart each process at the boundary | a restart check and new client connections inside the gap; not measured |
| **let the old committee overrun, skip its blocks in the executor, and reuse the rounds** | chosen. A certified header proves the new committee to anyone |

So rounds above the boundary can get finalize votes in both epochs, but only the new epoch's blocks get a header. `Chain` no longer panics
on a second finalized block of a round, because a certificate of the next epoch can cause that. The executor still stops at a real fork.

The erasure code stays that of the genesis. A code for each epoch needs a new bundle format, clients that sign pending bundles again, and reads
by height. It was not built, and so growth does not raise f or k.

## What the checks found

| found by | fault | fix |
| --- | --- | --- |
| argument, confirmed by the model | a validator with a lost disk recovers among peers that are still in the old epoch, and votes twice in the new one. It needs three new rounds | recover again if the bound is past the boundary |
| simulator, 2 of 200 seeds | the removed validator alone combined the boundary's certificate, and left. With one more disk lost, the rest could never certify it again | it presents the proof until f + 1 have it |
| simulator, 1 of 200 | a paused validator read two proofs at once, and dropped the later one | keep the highest |
| benchmark | gateways kept confirming bundles of void batches, and the slowest transfer took 4.4 to 5.7 s, against 1.0 to 2.3 s without a change | gateways forget their batches at the handover. The next three runs had 1.1 to 1.6 s, with other changes in between |

Two failures in a later sweep were the simulator's own: it never polled an added validator's download, and it demanded new ACKs for an
executed batch that a later epoch included again. After that 2,000 new seeds passed.

With the executor's skip removed, 2 of 24 seeds fail, with a fork. Without the relay of proofs, 12 of 24 do. 80 seeds did not notice a
replay that keeps the old epoch's votes, because the overrun is normally under one round. A test with slow executors now does.

## Repeats on 00e3173

Two runs of the n = 40 case with `--committee-change 5` missed. The first had answered 318,661 of 600,000 transfers after 20 s, and was stopped after 70 s
without a report or logs. The second certified all without a violation, but its longest gap was 2,091 ms and its p99 5.1 s; the handover took 431 ms.
Both were already slow before the change began, and the second had up to 39% steal time and 285 ms fsyncs. That does not exclude a regression, or a stall in the first run.

Release 0.2.0 published three other runs at n = 40 under `mixed` and `rotate`: gaps of 299 to 504 ms, resharings of 4.3 to 13.0 s, and one or two validators left out in two of them.
One run at n = 120 and 3,000 transfers/s, which overloaded the machine, had a resharing of 22 s and a gap of 5.6 s.

## Release 0.3.0

The [manual](../docs/internals/measurements.md#a-committee-change) has five runs at n = 40. The first under `random` missed, with a gap of 5.0 s. It was the machine's first run, its plan took 4 s to be certified, and its
handover 1.4 s. The report does not locate the gap. The other two shared their machine, and so did a control without a change, which had p50 1.7 s and a whole second without a receipt.
So that case overloads one machine, but the gap's cause is not proved. Two runs at n = 25 and load averages of 180 to 430 left nobody out, with gaps of 1.7 and 6.2 s.
On 120 saturated machines, commit cad7327 reshared in 29 s, left nobody out, and had a gap of 1.45 s.
