# The baseline

**87b7fee** is the first commit on which 120 validators certified every transfer at 5,000/s for 30 s
on one 32-core machine, with real fsync and no violations. Later versions are measured against it.

## First figures

These are single runs on a shared 32-core virtual machine with AVX-512.

| commit | conditions | rate | p50 ms | p99 ms | cores |
| --- | --- | --- | --- | --- | --- |
| 87b7fee | starved by other work, with transparent huge pages | 5,000 | | 31,000 | |
| f954f40 | raised scheduler priority | 5,000 | 456 | 1,958 | 20.1 |
| f954f40 | raised scheduler priority | 30,000 | 456 | 739 | 21.7 |

## Against 81c4278

The two commits ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores and no
AVX-512, each with its own benchmark and defaults.

```sh
pelham-bench run --validators 120 --rate 5000 --duration 30 --drain-timeout 5 --seed SEED
pelham-bench run --validators 120 --rate 30000 --duration 15 --drain-timeout 5 --seed SEED
```

| rate | commit | seed | p50 ms | p99 ms | max ms | certified/s | cores | rounds/s | memory MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 87b7fee | 1 | 542 | 732 | 862 | 4,916 | 27.6 | 7.75 | 238 |
| | | 2 | 520 | 678 | 816 | 4,908 | 27.4 | 7.98 | 223 |
| | | 3 | 511 | 683 | 853 | 4,910 | 27.4 | 8.06 | 230 |
| 5,000 | 81c4278 | 1 | 519 | 712 | 1,036 | 4,911 | 28.2 | 7.95 | 163 |
| | | 2 | 502 | 679 | 809 | 4,911 | 27.8 | 8.09 | 148 |
| | | 3 | 507 | 863 | 1,125 | 4,906 | 27.5 | 8.04 | 142 |
| 30,000 | 87b7fee | 1 | no report | | | | | | |
| | | 2 | 646 | 1,142 | 1,567 | 28,833 | 28.7 | 6.85 | 385 |
| | | 3 | 643 | 1,145 | 1,478 | 28,632 | 28.5 | 6.79 | 366 |
| 30,000 | 81c4278 | 1 | 686 | 1,032 | 1,249 | 28,685 | 29.5 | 7.08 | 217 |
| | | 2 | 643 | 1,038 | 1,315 | 28,823 | 29.4 | 7.23 | 216 |
| | | 3 | 594 | 940 | 1,208 | 28,974 | 29.0 | 7.50 | 211 |

The baseline's first run at 30,000/s fell behind, with 280,115 of 450,000 transfers answered after
15 s, and was still checking the ledger when a 60 s timeout ended it. Every other run certified
every transfer and had no violation. The virtual CPUs waited unusually long for the host during
81c4278's seed 3.

Without faults the baseline is almost as fast, and its 31 s above does not recur on an idle machine.

| figure | 81c4278 against the baseline |
| --- | --- |
| throughput, and p50 at both rates | no difference outside the noise |
| p99 at 5,000/s | no better: a median of 712 against 683 ms |
| p99 at 30,000/s | 10% lower than the two completed runs, and no run fell behind |
| CPU | 1 to 3% higher |
| largest resident set | 36 to 42% smaller |

Most changes between the two commits concern [attacks](adversary-and-tail.md), [overload](overload.md)
and [separate machines](separate-machines.md), which this comparison does not exercise.

## Against e0ce910

The same kind of machine and command, at 30,000/s for 15 s with seed 1, alternately after one warm-up each.

| commit | p50 ms | p99 ms | cores | memory MB | disk MB/s |
| --- | --- | --- | --- | --- | --- |
| 87b7fee | 662; 670; 596 | 1,053; 1,032; 906 | 28.8; 29.0; 28.6 | 348; 373; 330 | 5.5 |
| e0ce910 | 628; 592; 533 | 896; 864; 801 | 28.5; 28.0; 27.1 | 218; 230; 220 | 4.8 |

The median p99 is 16% lower, and the ranges do not overlap. The baseline's warm-up fell behind and gave no report, as did two of five runs in an earlier series.

That earlier series, against cd5b423, showed a regression: p99 was 1,300 to 2,249 ms against the baseline's 939 to 1,369. We first blamed the
new reduction of the ACK budget under overload, but without it p99 was worse: 2,761 to 9,421 against 2,216 to 2,695 ms. The delay was in the
first seconds, and before the largest bank's bundles were signed. Without the vector kernels the machine is saturated at a tick of 60 ms, and
probably the load generator starves. On cd5b423 a tick of 80 ms gave 1,933, 889 and 865 ms against 2,398, 2,132 and 1,050, and is now the default on such processors.
So the gain above includes a longer tick, which helps older code too: ba274ad had 7,090, 1,023 and 939 ms with it, and 1,840, 1,604 and 1,143 without.

## Against be3c339

The same command, alternately. The host withheld 70 to 260 CPU seconds in the warm-ups and the first three timed runs, and almost none in the last three.

| commit | p99 ms, host busy | p99 ms, host idle | memory MB |
| --- | --- | --- | --- |
| 87b7fee | no report (warm-up); 6,451 with 26,415 unanswered; no report | 1,062 | 359 |
| be3c339 | 3,645 (warm-up); 4,088 | 867; 843 | 219-259 |

The idle runs agree with those of e0ce910 above: p99 is about 20% lower. With a busy host the new code still answered every transfer.
