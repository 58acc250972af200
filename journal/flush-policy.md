# When a validator flushes a frame

## Problem

A frame costs an fsync and n - 1 packets. Fixed ticks bound that cost and make send times
independent of the protocol's state, but a step that completes just after a tick waits for the next.

| option | commit | rule |
| --- | --- | --- |
| step completion | 86be9d4 | flush when a step has messages, at least one tick after the previous step |
| fixed ticks | 4caa0a8 | step and flush only at multiples of the tick on the validator's own clock |

## Measurements

The commits ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores and no
AVX-512. The tick is the default, 60 ms. No run had a violation or an unanswered transfer.

```sh
pelham-bench run --validators 120 --rate 30000 --duration 12 --drain-timeout 5 --seed SEED \
    [--byzantine 33 --strategy silent --attacker static]
```

| faults | option | seed | p50 ms | p99 ms | certified/s | cores | rounds/s | network MB/s per validator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| none | step completion | 1 | 2,396 | 6,991 | 22,790 | 29.9 | 5.50 | 8.74 |
| | | 2 | 705 | 1,256 | 28,412 | 29.7 | 7.07 | 11.63 |
| | | 3 | 705 | 1,250 | 28,314 | 29.7 | 6.96 | 11.62 |
| none | fixed ticks | 1 | 708 | 1,115 | 28,415 | 28.8 | 6.03 | 10.97 |
| | | 2 | 703 | 1,321 | 28,232 | 29.0 | 6.10 | 11.04 |
| | | 3 | 646 | 1,047 | 28,370 | 28.5 | 6.21 | 11.25 |
| 33 silent, 10 silenced | step completion | 1 | 536 | 772 | 28,682 | 24.9 | 7.86 | 8.57 |
| | | 2 | 521 | 699 | 28,778 | 24.2 | 8.07 | 8.68 |
| | | 3 | 522 | 652 | 28,652 | 24.0 | 8.06 | 8.71 |
| 33 silent, 10 silenced | fixed ticks | 1 | 740 | 977 | 28,333 | 20.8 | 5.30 | 7.42 |
| | | 2 | 724 | 924 | 28,098 | 20.3 | 5.46 | 7.44 |
| | | 3 | 728 | 936 | 28,331 | 20.0 | 5.42 | 7.45 |

The first row was the first run after the machine started, and its virtual CPUs waited for the host
far longer than in later runs. Three more runs of that commit without faults, in
[certificate-combining.md](certificate-combining.md), had p99 of 980 to 2,020 ms.

Without faults the machine is saturated and the latency ranges overlap. Under attack every step
needs all 77 remaining validators, and a round with fixed ticks takes three ticks instead of two.
That costs 206 ms at p50 and 237 ms at p99 (medians), and saves 3.9 cores through fewer rounds.

**Choice: step completion**, because latency under attack is the promise. Fixed ticks were not
tried with a shorter tick, or on separate machines.
