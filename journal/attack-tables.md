# Attacks and faults on release 0.1.0

The strategies of that release were weaker than today's, so these runs describe no current behavior.

Results for 120 real validator processes on one machine, with 33 Byzantine and 10 silenced
validators unless stated otherwise. [The benchmark](../docs/internals/bench.md) describes the strategies, the attackers
and the checks, and [the protocol](../docs/concepts/threat-model.md#outside-the-threat-model) says what is outside the
threat model. [Performance](../docs/performance.md) has the results on separate machines.

The machine is a virtual one with 32 AMD EPYC cores (AVX-512 IFMA), 125 GiB of memory and one
virtual disk with ext4. It also runs the clients. Transfers have 2 KB payloads, the tick is 60 ms,
and latency runs from a transfer's scheduled time to its verified receipt. Each row is one run from a
cold start. *Other cores* is the mean CPU use of unrelated jobs, to within about one core, and
*memory* is the largest honest validator's.

```sh
cargo build --release --workspace
scripts/attack-table 'attack.*' 'leak.*' 'quorum.*' 'restart.*'
scripts/attack-table 'peak.*'   # writes 40 GB a case
```

## Every strategy and attacker at 5,000 transfers/s

Each run lasts 15 s. A small bank sends about 100 transfers in that time, so its p99 is its slowest or
second slowest one. The clients of the Byzantine validators' banks are included.

| case | worst 5 s, per s | p50, ms | p99, ms | worst bank's p99, ms | max, ms | over 2 s | memory, MiB | cores | unanswered | violations | other cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `attack.silent+alternate` | 4,583 | 436 | 608 | 725 | 781 | 0.000% | 109 | 15.2 | 0 | 0 | 0.0 |
| `attack.equivocate+alternate` | 4,238 | 482 | 952 | 1,196 | 1,254 | 0.000% | 118 | 21.0 | 0 | 0 | 0.0 |
| `attack.split+alternate` | 4,564 | 466 | 896 | 1,090 | 1,185 | 0.000% | 110 | 20.1 | 0 | 0 | 0.0 |
| `attack.withhold+alternate` | 4,413 | 467 | 879 | 1,282 | 1,282 | 0.000% | 147 | 20.4 | 0 | 0 | 0.0 |
| `attack.censor+alternate` | 4,509 | 457 | 792 | 1,178 | 1,178 | 0.000% | 131 | 19.3 | 0 | 0 | 0.0 |
| `attack.bad-shares+alternate` | 4,393 | 657 | 1,318 | 1,507 | 1,636 | 0.000% | 132 | 26.3 | 0 | 0 | 0.0 |
| `attack.flood+alternate` | 4,034 | 705 | 1,362 | 1,704 | 1,749 | 0.000% | 236 | 25.2 | 0 | 0 | 0.0 |
| `attack.lie+alternate` | 4,533 | 471 | 753 | 926 | 1,044 | 0.000% | 123 | 20.1 | 0 | 0 | 0.0 |
| `attack.false-finality+alternate` | 4,554 | 414 | 609 | 692 | 763 | 0.000% | 108 | 20.0 | 0 | 0 | 0.0 |
| `attack.mixed+static` | 4,482 | 464 | 868 | 1,049 | 1,108 | 0.000% | 134 | 21.7 | 0 | 0 | 0.0 |
| `attack.mixed+alternate` | 4,245 | 467 | 1,136 | 1,286 | 1,308 | 0.000% | 143 | 22.1 | 0 | 0 | 0.0 |
| `attack.mixed+random` | 4,243 | 520 | 1,194 | 1,384 | 1,480 | 0.000% | 145 | 24.0 | 0 | 0 | 0.0 |
| `attack.mixed+traffic` | 4,259 | 576 | 972 | 1,188 | 1,329 | 0.000% | 143 | 25.5 | 0 | 0 | 0.0 |
| `attack.mixed+insider` | 4,390 | 626 | 1,057 | 1,286 | 1,443 | 0.000% | 137 | 24.0 | 0 | 0 | 0.0 |
| `attack.mixed+insider-no-delay` | 4,468 | 547 | 1,426 | 1,589 | 1,690 | 0.000% | 140 | 26.5 | 0 | 0 | 0.0 |

## 30,000 transfers/s

Each run lasts 60 s.

| case | worst 5 s, per s | p50, ms | p99, ms | worst bank's p99, ms | max, ms | over 2 s | memory, MiB | cores | unanswered | violations | other cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak.no-faults` | 27,322 | 433 | 684 | 766 | 996 | 0.000% | 288 | 25.4 | 0 | 0 | 0.0 |
| `peak.silent+traffic` | 26,606 | 542 | 819 | 909 | 1,339 | 0.000% | 333 | 22.4 | 0 | 0 | 0.0 |
| `peak.silent+alternate` | 27,234 | 436 | 582 | 627 | 773 | 0.000% | 249 | 19.6 | 0 | 0 | 0.0 |
| `peak.split+traffic` | 9,574 | 650 | 16,974 | 17,564 | 17,973 | 22.311% | 339 | 21.7 | 0 | 0 | 0.0 |
| `peak.split+alternate` | 26,301 | 510 | 906 | 995 | 1,388 | 0.000% | 269 | 23.5 | 0 | 0 | 0.0 |
| `peak.mixed+traffic` | 23,373 | 867 | 1,726 | 2,064 | 2,505 | 0.181% | 377 | 25.4 | 0 | 0 | 0.0 |
| `peak.mixed+alternate` | 22,594 | 561 | 1,448 | 1,556 | 1,911 | 0.000% | 329 | 23.4 | 0 | 0 | 0.2 |

**`split+traffic` missed both targets.** The 120 validators write 620 MB/s to one disk, and that disk sometimes slows down after
about 26 GB. In that run it fell to 370 MB/s after 44 s, and a write took 12 to 31 ms instead of 1. A program that only writes and syncs
[sees the same](one-machine-attacks.md#the-collapse-with-a-monitor). On separate machines each validator has its own disk and writes 7 MB/s.

## The leak test

All runs use `mixed` and `traffic` at 5,000 transfers/s, and count the rounds with an honest proposer.
The attacker names 10 suspects a round. The three runs without a leak have seeds 1 to 3. The attacker's constants were
[chosen on other captures](leak-test.md#combining-the-detectors).

| case | rounds | found | chance | best detector | beats chance | unanswered | violations | other cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `leak.no-leak-1` | 732 | 13.0% | 12.6% | `precedes_votes`, 14.9% (p = 0.037) | no | 0 | 0 | 0.0 |
| `leak.no-leak-2` | 727 | 11.8% | 12.5% | `longer_gap_after`, 12.9% (p = 0.4) | no | 0 | 0 | 0.0 |
| `leak.no-leak-3` | 730 | 12.1% | 12.5% | `longer_gap_after`, 14.1% (p = 0.11) | no | 0 | 0 | 0.0 |
| `leak.size-leak` | 155 | 98.1% | 12.6% | `proposal_sized_excess`, 96.1% (p = 5.7e-125) | yes | 0 | 0 | 0.0 |
| `leak.size-leak-long` | 559 | 98.0% | 12.7% | `bytes_like_proposers`, 88.6% (p = 0) | yes | 0 | 0 | 0.0 |
| `leak.timing-leak` | 147 | 37.4% | 12.4% | `leads_a_group`, 36.1% (p = 1.6e-13) | yes | 0 | 0 | 0.0 |

Send jitter on one machine exceeds the 3 ms of `timing-leak`, so few of its proposers are found. The
[simulator](../docs/internals/testing.md) checks that control without jitter. Where the round trip is at least a tick, batches
share the proposals' frames and hide part of `size-leak`: with that forced on one machine, an attacker that followed only its best detector found 56%.
The combined detectors have not been measured there.

The runs without a leak together:

| detector | rounds | found | chance | p |
| --- | --- | --- | --- | --- |
| the attacker | 2,189 | 12.3% | 12.5% | 0.64 |
| bytes_like_proposers | 2,189 | 13.0% | 12.6% | 0.28 |
| classifier | 1,095 | 12.6% | 12.6% | 0.48 |
| earlier_than_usual | 2,189 | 12.5% | 12.6% | 0.55 |
| earliest_sender | 2,189 | 12.7% | 12.6% | 0.4 |
| first_large_sender | 2,189 | 12.7% | 12.6% | 0.4 |
| leads_a_group | 2,189 | 12.2% | 12.6% | 0.68 |
| longer_gap_after | 2,189 | 13.3% | 12.6% | 0.14 |
| more_bytes_than_peers | 2,189 | 11.8% | 12.6% | 0.85 |
| more_bytes_than_usual | 2,189 | 11.0% | 12.6% | 0.99 |
| most_bytes | 2,189 | 10.9% | 12.6% | 0.99 |
| precedes_votes | 2,189 | 12.7% | 12.6% | 0.4 |
| proposal_sized_excess | 2,189 | 12.0% | 12.6% | 0.78 |
| remainder_like_proposers | 2,189 | 12.2% | 12.6% | 0.7 |
| shorter_gap_before | 2,189 | 13.3% | 12.6% | 0.14 |

A p under 7e-05 beats chance at 99.9% over all rows.

A classifier trained offline on the first run found 12.0% of the other two runs' 1,456 proposers, against
a chance of 12.6%.

```sh
cd target/attack-table
../release/pelham-bench classify --train leak.no-leak-1.csv --test leak.no-leak-[23].csv
```

## Losing the quorum

At 5,000 transfers/s, 33 Byzantine validators are silent and 11 honest ones are paused or cut off,
which leaves 76. One returns after the time in the case's name. Both columns count the transfers
that were submitted at least 50 ms after the quorum was lost.

| case | certified with 76 | first receipt with 77, ms | unanswered | violations | other cores |
| --- | --- | --- | --- | --- | --- |
| `quorum.pause-150-ms` | 0 | 287 | 0 | 0 | 0.0 |
| `quorum.pause-2000-ms` | 0 | 446 | 0 | 0 | 0.1 |
| `quorum.pause-30000-ms` | 0 | 691 | 0 | 0 | 0.0 |
| `quorum.cut-150-ms` | 0 | 294 | 0 | 0 | 0.1 |
| `quorum.cut-2000-ms` | 0 | 470 | 0 | 0 | 0.0 |
| `quorum.cut-30000-ms` | 0 | 678 | 0 | 0 | 0.0 |

## Losing the holders of payloads

After 10 s at 5,000 transfers/s, 33 validators lose their disks and 10 others are paused. Every certified
payload is then read through one remaining validator.

| options | deleted | payloads read | violations |
| --- | --- | --- | --- |
| `--strategy silent --attacker static --deleted-holders 54-86 --silenced-holders 44-53` | 33 of the 77 that ACKed | 50,000 of 50,000 | 0 |
| `--strategy withhold --attacker alternate --deleted-holders 87-119 --silenced-holders 77-86` | the Byzantine ones | 50,000 of 50,000 | 0 |

```sh
target/release/pelham-bench run --validators 120 --rate 5000 --duration 10 --byzantine 33 OPTIONS
```

Reads of old payloads have [their own budget](../docs/internals/network.md#requests-between-validators), so they slow down when many validators make them at once.

## Restarts and lost disks

In `wipe-and-restore`, under `mixed` and `alternate`, one validator restarts with an empty disk and one with a
6 s old copy, neither with `--recover`. In the other cases nobody is Byzantine. `kill-all` kills all 120 validators
and starts them 1 s later, and `power-loss-all` also drops their unsynced writes. Those run at 5,000 transfers/s.
In `down-60-s` one validator is down for a minute at 30,000 transfers/s.

| case | slowest start until ready, ms | p99, ms | unanswered | violations | other cores |
| --- | --- | --- | --- | --- | --- |
| `restart.wipe-and-restore` | 1,632 | 1,021 | 0 | 0 | 0.0 |
| `restart.kill-all` | 5,850 | 6,693 | 0 | 0 | 0.2 |
| `restart.power-loss-all` | 6,911 | 7,574 | 0 | 0 | 0.1 |
| `restart.down-60-s` | 19,728 | 33,849 | 0 | 0 | 5.3 |

**That run of `down-60-s` missed the 10 s target.** The disk had slowed down as above after 41 s, before the validator started, and a build shared the cores.
In the one run so far in which the disk kept its speed until then, the validator was ready after 3.9 s.

With 40 validators, one that was wiped after 300,000 transfers (614 MB of payloads) had caught up after 5.1 s on an idle
network. `/readyz` also waits for [chunk repair](../docs/internals/repair.md#chunk-repair).

```sh
printf 'at_ms,action,validators\n31000,wipe,5\n125000,heal,5\n' > wipe.csv
target/release/pelham-bench run --validators 40 --rate 10000 --duration 30 --faults wipe.csv
```
