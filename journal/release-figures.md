# Figures of release 0.1.0

These runs had sequential IDs, spread load and no payload readers. [Performance](../docs/performance.md) has the current ones.

Every figure is for 120 validators, a skewed open-loop load of incompressible 2 KB payloads, real
fsync, encrypted links and receipts that the client verifies. Latency runs from a transfer's scheduled
time to its verified receipt. *Full attack* means 33 Byzantine validators and 10 silenced.

This page covers separate machines. For one 32-core machine see [attacks](attack-tables.md), and
[load, size and unfavorable inputs](one-machine-figures.md).

## Method

The machines are virtual AMD EPYC machines with AVX-512, in three sites 30 ms apart. Each also runs its
share of the load. Their traffic passes through user-space tunnels that take about half a core, and
their hosts are shared: some machines lose much of their CPU time. Each row is one run.

```sh
pelham-bench prepare --cluster cluster --round-trip-ms 30 --hosts "$HOSTS"
pelham-bench node --cluster cluster --index "$INDEX" --start-at "$START_MS" --results results \
    --rate 30000 --duration 180 --byzantine 33 --strategy mixed --attacker traffic   # on each machine
pelham-bench report results --json
```

On separate machines the attackers follow a seeded schedule. `traffic` cuts off ten other validators every
150 ms, and `alternate` switches between two groups after 150 ms to 5 s. Cores and Mbit/s (each way) are
those of the median honest validator, and MiB is the largest resident set.

## 30,000 transfers/s on machines of 2 cores

Three minutes each. The runs under attack used 120 of 132 machines, chosen by a CPU probe that found almost no difference between them.

| run | p50 ms | p99 ms | worst bank's p99 | max ms | over 2 s | worst 5 s, per second | cores | Mbit/s | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no faults | 296 | 397 | 434 | 797 | 0 | 28,218 | 0.41 | 167 | 342 |
| `silent`, `traffic` | 771 | 1,136 | 1,212 | 2,130 | 0.00017% | 25,536 | 0.28 | 127 | 434 |
| `silent`, `alternate` | 442 | 690 | 709 | 940 | 0 | 26,747 | 0.28 | 112 | 355 |
| `split`, `traffic` | 726 | 1,088 | 1,180 | 2,122 | 0.00031% | 26,333 | 0.28 | 108 | 381 |
| `split`, `alternate` | 469 | 843 | 885 | 1,362 | 0 | 26,515 | 0.29 | 100 | 316 |
| `mixed`, `traffic` | 762 | 1,224 | 1,327 | 2,167 | 0.00065% | 24,668 | 0.32 | 133 | 555 |
| `mixed`, `alternate` | 486 | 899 | 946 | 1,486 | 0 | 25,849 | 0.32 | 130 | 403 |

No run had a violation, and every transfer was certified. The chance that a transfer takes over 2 s under full attack
is the *over 2 s* column: at most 7 in a million. That holds only while every other honest machine is healthy.

![Throughput and latency over three minutes under attack](images/throughput-under-attack.png)

The plot's windows start on whole seconds. The table's slide more finely, so their minimum is lower.

### With a starved machine

Under full attack there is no spare validator, so the slowest honest machine sets the pace. The same program and seed had first run on 120 other
machines, whose hosts took more CPU time. *Steal* is the largest share that an honest machine lost in 5 s. In the table above it was at most 47%.

| run | steal | p50 ms | p99 ms | max ms | over 2 s | worst 5 s, per second |
| --- | --- | --- | --- | --- | --- | --- |
| `mixed`, `alternate` | 46% | 510 | 872 | 1,283 | 0 | 26,063 |
| `silent`, `alternate` | 56% | 552 | 1,388 | 2,818 | 0.33% | 18,963 |
| `split`, `traffic` | 58% | 768 | 1,156 | 2,124 | 0.00046% | 25,846 |
| `split`, `alternate` | 87% | 515 | 8,708 | 34,112 | 11% | 0 |
| `silent`, `traffic` | 89% | 968 | 1,581 | 71,041 | 0.48% | 22,838 |
| `mixed`, `traffic` | 95% | 812 | 1,336 | 2,224 | 0.0035% | 24,896 |

In the last three runs one machine lost most of its CPU time for 30 to 85 s, which exceeds the bound of 10 silenced. The 71 s are its own clients', and in the last run
it gave no result, so its clients are not counted and the ledger was not replayed.

**`silent` with `alternate` missed the 20,000/s** in one of its two runs. One validator, whose machine lost 56% of its CPU time, was 110 to 600 ms late in nine steps.
Why it was so late is [not established](starved-machines.md): taking a steady 70% of a machine's CPU time did not reproduce it.

### The leak test

Replayed on the machines' own packet captures of all six `traffic` runs, the attacker had the proposer among its ten suspects in 12.0% of 5,488
rounds, where chance is 12.6%. The best of 14 detectors had 12.9% (p = 0.28). The attacker caught the `timing-leak` control, with 43% against 9% in 336 rounds.

### Targets

| target | result |
| --- | --- |
| full attack: p99 under 2 s, and over 20,000/s in every 5 s | met in 8 of the 9 runs within the fault bounds; [one had 18,963/s](#with-a-starved-machine) |
| no faults: p99 under 400 ms | met by 3 ms, which is less than the variation between runs |
| full attack: p99 under 1 s, and nothing over 2 s | met under `alternate` on healthy machines; missed under `traffic`, for which see the [roofline](#roofline) |
| under 0.5 cores, 200 Mbit/s and 1 GiB | met |

### Other networks, and a flood

| run | p50 ms | p99 ms | worst bank's p99 | max ms | over 2 s | worst 5 s, per second | cores | Mbit/s | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `flood`, `alternate`, 40 s | 827 | 1,390 | 1,507 | 2,255 | 0.0018% | 24,140 | 0.38 | 187 | 483 |
| 80 ms, no faults | 590 | 755 | 832 | 1,203 | 0 | 26,550 | 0.26 | 101 | 298 |
| 80 ms, `mixed`, `alternate` | 887 | 1,378 | 1,737 | 2,057 | 0.0018% | 24,563 | 0.24 | 91 | 337 |
| MTU 1500, 1% loss, no faults | 407 | 818 | 1,442 | 2,039 | 0.00022% | 27,264 | 0.51 | 242 | 257 |
| MTU 1500, 1% loss, `mixed`, `alternate` | 925 | 1,700 | 1,868 | 2,540 | 0.045% | 24,152 | 0.35 | 137 | 309 |

Each run lasted 30 s unless stated. The 80 ms runs used `--round-trip-ms 80`. The MTU runs lost packets between sites only, and are of commit 14a02e6.

## The ceiling, on machines of 4 cores

15 s each unless stated, with default settings, on machines that were not selected. The worst window is usually the
first, in which the pipeline fills. Each cluster is a different set of 120 machines: A ran e0ce910 or its parent, and B ran e488b9d, which has the
[overload changes](executor-overload.md). At 300,000/s two validators were down.

| run | p50 ms | p99 ms | worst bank's p99 | max ms | over 2 s | worst 5 s, per second | cores | Mbit/s | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A: 300,000/s | 305 | 449 | 532 | 748 | 0 | 279,837 | 0.76 | 483 | 671 |
| A: 500,000/s | 416 | 818 | 3,064 | 7,705 | 0.16% | 459,632 | 1.13 | 740 | 1,062 |
| A: 600,000/s | 575 | 1,027 | 2,343 | 8,602 | 0.1% | 524,891 | 1.26 | 836 | 1,480 |
| B: 600,000/s | 967 | 2,105 | 4,030 | 8,438 | 1.3% | 443,570 | 1.38 | 924 | 1,607 |
| B: 720,000/s | 1,451 | 5,804 | 7,864 | 16,433 | 27% | 530,652 | 1.50 | 1,041 | 1,845 |
| B: 1,300,000/s, 20 s | 6,308 | 18,792 | 19,923 | 21,201 | 83% | 485,971 | 1.58 | 1,096 | 2,079 |
| A: 250,000/s, `mixed`, `alternate`, 20 s | 1,082 | 1,814 | 2,130 | 2,828 | 0.15% | 204,861 | 0.70 | 410 | 1,260 |
| B: 300,000/s, `mixed`, `alternate`, 20 s | 4,571 | 12,665 | 13,763 | 17,252 | 82% | 117,412 | 0.82 | 432 | 1,374 |

Without faults the limit for a p99 under 2 s is **about 600,000/s**: A was below 2 s at that rate, and B just above. B spent half as much again in the kernel, probably because its
machines had just started. Under full attack the highest rate measured under 2 s is **250,000/s**, and B did not carry 300,000/s. At 600,000/s a validator
moves 0.8 to 0.9 Gbit/s through its tunnel, and its frame thread takes two thirds of a core.

At 1,300,000/s the cluster certified 642,549/s, its highest throughput. The excess waits unsigned in the [client](../docs/integration/client.md), where `try_submit` refuses it at once, so that row's latency is
queueing. Admitted transfers took 1.4 s at p50 and 4.0 s at p99. The 60 smallest banks had 99.5% of their transfers certified 4 s after the load, with a p50 of 1.5 s and a p99 of 6.3 s.

![Latency against load](images/latency-against-load.png)

The plot shows cluster A.

## Roofline

One validator at 30,000 transfers/s and 15 rounds/s, without faults.

| resource | what the protocol needs | sum | measured |
| --- | --- | --- | --- |
| bytes received | instructions 2.0, chunks 1.8, bundle headers and proofs 1.3, proposals and relays 6.1, ACKs 7.3 MB/s | 148 Mbit/s | 167 Mbit/s |
| disk | instructions, chunks and bundle headers 4.8, statements 0.4, ID index about 1 MB/s | 6.2 MB/s | 7.2 MB/s |
| packets, fsyncs | 119 frames and one fsync per step | 3,600 and 30 a second | |
| CPU | [cryptography](../docs/internals/cryptography.md) 80, [mesh](../docs/internals/network.md) 68, [execution](../docs/concepts/ledger.md) 14, [fsync](../docs/internals/storage.md) 9 ms/s | 0.17 cores | 0.41 cores |
| latency | 6 steps, and 1 of waiting for a batch; a step is at least the 25 ms tick | 175 ms | 296 ms (p50) |

Bytes and disk are close to the roofline. CPU is 2.4 times it, and latency 1.7 times. The CPU figures are scaled from warm
benchmarks. A step takes 33 ms instead of 25: 15 on the wire, and the rest in the tunnels, the fsync, the grace period and the
wait for the 77th fastest machine. A batch leaves a step early, which adds a step to the median and [shortens the tail](step-timing.md).

Under full attack a step waits for the slowest honest machine instead. When the attacker moves every 150 ms, a
step takes about 90 ms, because each released group must announce itself, read its backlog, fsync and answer before
it counts. A Byzantine validator also has the lowest tag in 30% of rounds, and m such rounds in a row have
probability 0.3^m. Those two effects are the tail.

## Other systems

Bluestreak's published figure on 120 machines of 16 cores is 400,000 transactions of 512 bytes a second, the
bytes of 100,000 of these transfers. On one 32-core machine with 120 validators it committed 3,650 transactions of
2 KB a second (iotaledger/starfish at 69cd889, measured before this project began). The work differs in both directions.
Bluestreak copies every payload to every validator, where Pelham **erasure-codes payloads** and each validator stores
1/34 of them. Pelham also checks client signatures, executes, fsyncs, encrypts and certifies, which that run did not.
