# Simulator sweeps and tables of releases 0.1.0 and 0.2.0

These were in `docs/internals/testing.md`. They predate the 67 ACKs, the cost model and the new admission, so they describe no current behavior.
Seed 83520387 turned out to be a limit of the simulator: a power loss stayed armed after the fault period.

## Fault families

Five runs in six also have a Byzantine strategy. None of these seeds failed when its family was last changed. In a sweep of 20,520 other seeds over all families,
none violated safety and **one did not resume**: on commit a58fd53, `archive` seed 83520387 leaves three of seven validators in recovery. The cause is not known; later changes of timing hide it for that seed.

| family | faults | seeds | attestations / network restarts | highest latency, steps |
| --- | --- | --- | --- | --- |
| `chaos` | overlapping pauses, partitions (also one-way), packet loss, power loss on some or all, wipes, restores and clock skew, beyond k | 600 | 138 / 0 | |
| `storage` | kills, corrupt log and store files, full disks, failing fsyncs, power loss during repair, slow executors, suspended checkpoints | 600 | 13 / 0 | |
| `archive` | the faults of `storage`, wipes, archive outages, partial writes, and power loss during migration and moves | 400 | 245 / 0 | |
| `handover` | a validator is replaced, and one is added and removed, with kills, power loss, cut-offs and lost or restored disks at each boundary. The resharing itself is not simulated | 2,000 | 2 / 0 | |
| `snapshots` | k disks wiped twice, and power loss during the snapshot download and the backfill | 99 | 1 / 0 | |
| `restore` | k disks wiped, or restored without `--recover` | 600 | 0 | |
| `restarts` | any mix of kills, reboots, `--recover`, restores, rollbacks and wipes, with up to q - 1 validators lost or Byzantine | 600 | 165 / 289 | |
| `outage` | k validators fall behind twice, by 150 to over 2,000 rounds | 120 | 0 | |
| `static` | the same k silenced | 1,440 | 0 | 20 |
| `moving` | k others silenced every 150 ms to 1 s | 1,440 | 0 | 26 |
| `alternate` | two groups of k, for 150 ms to 5 s each | 1,440 | 0 | 26 |
| `proposer-pause` | the lowest honest tag's owner paused right after its burst, every round | 1,440 | 0 | 24 |
| `burst-cut` | the same, in the middle of its burst | 1,440 | 0 | 30 |

    pelham-simulator --seed-count 2400 --first-seed 50000 --duration 4 --validators 4,6,7,10,13 \
        --families restarts,chaos,storage,restore
    pelham-simulator --seed-count 7200 --duration 4 --validators 4,6,7,10,13 \
        --families static,moving,alternate,proposer-pause,burst-cut
    pelham-simulator --seed-count 120 --validators 4,6,7 --families outage
    pelham-simulator --seed-count 400 --first-seed 70000 --validators 4,6,7 --families archive

In `rotate`, k of the same k + 1 or more validators are cut off, and each is free for 1 to 50 ms in turn. In `partial`, each of k loses its
links to a third of the honest ones.

The next families cover timing. Each run must resume within 20 s of its last fault.

| family | faults | seeds |
| --- | --- | --- |
| `slow-clock` | one of the k validators runs with a clock 10 s behind | 200 |
| `clock-lag` | k are cut off, and a needed clock is 0.5 s behind | 200 |
| `slow-steps` | any validators' fsyncs, links or both take 50 ms to 2 s | 200 |
| `clock-steps` | any validators' clocks step by 20 s to a year, in either direction. Ledger time must stay right unless they also restart | 200 |
| `stall` | finalize votes and header shares are lost for 20 to 1,500 rounds, or in one run of eight for 10,000, with restarts | 60 |

    pelham-simulator --first-seed 50000 --seed-count 800 --validators 4,6,7,10,13 --families clock-steps,slow-steps,slow-clock,clock-lag
    pelham-simulator --first-seed 2000 --seed-count 60 --validators 4,6,7,6 --families stall

## Latency at n = 120

These figures are of release 0.1.0, whose strategies were weaker. Latency is with 33 Byzantine and 10 silenced validators, from a bundle's acceptance by an honest gateway to its
certificate. A step is 40 ms. Each row has 750 bundles and 300 to 600 rounds, which is too few for a
p99.99, so the table gives the maximum.

    pelham-simulator --validators 120 --seed-count 3 --duration 10 --round-trip-ms 30 \
        --families FAMILY --strategy STRATEGY

| family | strategy | the Byzantine validators | rounds finalized | steps: p50 / p99 / max |
| --- | --- | --- | --- | --- |
| `static` | `silent` | send nothing | 100% | 4.7 / 5.4 / 5.4 |
| `static` | `bad-shares` | send invalid shares, certificates and tickets | 96% | 4.2 / 5.5 / 7.9 |
| `static` | `censor` | drop and replay bundles; propose empty, misdated or repeated content | 100% | 4.9 / 9.4 / 11.0 |
| `static` | `split` | show the lowest tag to a subset | 70% | 5.4 / 12.5 / 15.5 |
| `static` | `withhold` | also withhold batches, READYs and chunks | 70% | 5.4 / 12.9 / 15.3 |
| `static` | `flood` | also send junk batches, future rounds and requests | 71% | 5.5 / 12.6 / 15.6 |
| `static` | `lie` | also lie in restart and catch-up answers | 70% | 5.4 / 12.2 / 15.2 |
| `static` | `equivocate` | send conflicting proposals, votes, batches and ACKs | 70% | 5.5 / 15.9 / 20.5 |
| `static` | `false-finality` | equivocate, and answer early shares with final ones | 70% | 5.4 / 10.4 / 12.8 |
| `static` | `mixed` | do all of these except the last | 83% | 5.2 / 13.7 / 19.1 |
| `moving` | `mixed` | | 84% | 5.8 / 15.4 / 19.4 |
| `alternate` | `mixed` | | 82% | 5.5 / 15.4 / 19.7 |
| `proposer-pause` | `mixed` | | 84% | 6.1 / 13.9 / 19.9 |
| `burst-cut` | `mixed` | | 36% | 12.8 / 41.6 / 47.7 |

## Traffic

A scenario with `traffic` adds a skewed load without payloads that goes through each bank's real router and each validator's real gateway state. Byzantine
gateways can defect or lie, and Byzantine banks can flood. The tests check the deadline, the throughput in each 5 s, and that no honest batch has an old ID.
The `routing` tests run the router alone against a model of 120 gateways, on many seeds.

    PELHAM_TRAFFIC="120 30000 9 SEED 0 1 2" cargo test -p pelham-simulator --test simulation print_traffic_table -- --ignored --nocapture

That runs 120 validators 30 ms apart at 30,000 transfers/s for 7 s, with 33 Byzantine and 10 cut off. Each case takes about 10 minutes and 7 GB. One seed gave:

| Byzantine gateways | cut-offs | p50, ms | p99, ms | worst bank's p99, ms | worst 5 s |
| --- | --- | --- | --- | --- | --- |
| silent | `rotate` | 321 | 487 | 731 | 98% |
| censoring | `rotate` | 333 | 597 | 795 | 98% |
| defecting | `moving` | 289 | 644 | 1,233 | 96% |
