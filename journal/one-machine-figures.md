# Figures of releases 0.1.0 and 0.2.0 on one machine

All validators and the load generator share the 32-core machine of [the attack tables](attack-tables.md).
[Performance](../docs/performance.md) has the figures for separate machines.

```sh
cargo build --release -p pelham-bench
target/release/pelham-bench run --validators 120 --rate 30000 --duration 8 --drain-timeout 5 --json
```

Each row is one run, and changes the options that it names. No run had a violation.
Certified/s counts only receipts that arrive during the load, so it is below the offered rate by the
transfers in flight at the end. Bytes are per validator, and memory is the largest resident set.

## Release 0.2.0

Release 0.2.0 needs more CPU time than release 0.1.0, and 120 validators saturate this machine. Under attack it misses
both targets here: 20,000/s in every 5 s, and a p99 of 2 s. Other jobs used several cores during these runs, so rows of one case differ widely.
*Cores* is what the validators got.

| faults | version | p50 ms | p99 ms | certified/s | worst 5 s, per s | cores |
| --- | --- | --- | --- | --- | --- | --- |
| none | 0.2.0 | 731 | 1,537 | 26,709 | 24,405 | 25.4 |
| none | 0.2.0 | 1,962 | 7,934 | 16,818 | 15,207 | 23.2 |
| none | 0.2.0, `--tick-ms 80` | 674 | 1,092 | 27,125 | 25,624 | 24.2 |
| none | 0.1.0 | 479 | 800 | 28,382 | 26,541 | 21.2 |
| attack | 0.2.0 | 2,988 | 7,406 | 19,263 | 11,972 | 24.2 |
| attack | 0.2.0 | 2,753 | 9,478 | 17,848 | 11,358 | 24.5 |
| attack | 0.2.0 | 5,612 | 12,608 | 11,714 | 6,248 | 21.6 |
| attack | 0.2.0 | 6,705 | 12,673 | 8,625 | 97 | 19.7 |
| attack | 0.2.0 | 14,623 | 27,984 | 1,905 | 593 | 11.6 |
| attack | 0.1.0, whose `mixed` is weaker | 1,074 | 1,837 | 26,843 | 21,815 | 20.2 |

The attack is:

```sh
target/release/pelham-bench run --validators 120 --rate 30000 --duration 10 --byzantine 33 --strategy mixed --attacker traffic
```

The load generator then holds about 2,000 file descriptors, and briefly 4,700. A creditor that streams payloads connects to every validator,
so `--watchers 120` needs up to 14,400 more. The generator raises its soft limit to the hard limit, `ulimit -Hn`.

**The remaining sections are of release 0.1.0, without faults.**

## Latency against load

| `--rate` | p50 ms | p99 ms | certified/s | cores | network MB/s | disk MB/s | memory MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 357 | 475 | 1,915 | 21.2 | 7.3 | 0.8 | 70 |
| 10,000 | 372 | 519 | 9,522 | 24.4 | 10.2 | 1.9 | 113 |
| 30,000 | 446 | 635 | 28,382 | 26.1 | 13.0 | 4.9 | 174 |
| 45,000 | 541 | 891 | 41,588 | 25.9 | 14.4 | 7.1 | 209 |
| 60,000 | 1,026 | 1,575 | 51,695 | 22.2 | 14.3 | 8.9 | 253 |
| 90,000 | 2,535 | 7,148 | 50,826 | 21.7 | 13.5 | 9.2 | 316 |

At 60,000/s the validators together write 1.1 GB/s to one disk, and cores stay idle. At 90,000/s, 6,880 of
720,000 transfers were unanswered 5 s after the load, and count with their age at that time. So do 16,980 with 240 validators
at 30,000/s. Every other run on this page certified every transfer.

These runs used the opt-in [curve kernels](../docs/internals/cryptography.md#avx-512-kernels). Without them, the default tick is 80 ms instead of 60.
On 32 such cores, p99 at 30,000/s was 843 and 867 ms in two runs of 15 s, and 3.6 and 4.1 s in two in which the host withheld about a tenth of the CPU time.

## Number of validators

| `--validators` | `--rate` | default tick ms | p50 ms | p99 ms | certified/s | cores | rounds/s | network MB/s | disk MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 30,000 | 10 | 74 | 91 | 29,748 | 9.0 | 49.2 | 24.2 | 18.8 |
| 40 | 30,000 | 13 | 96 | 126 | 29,616 | 19.6 | 37.8 | 16.4 | 9.1 |
| 120 | 30,000 | 60 | 446 | 635 | 28,382 | 26.1 | 8.4 | 13.0 | 4.9 |
| 240 | 5,000 | 180 | 1,537 | 2,708 | 4,255 | 29.4 | 3.1 | 8.7 | 0.8 |
| 240 | 30,000 | 180 | 5,296 | 10,084 | 9,780 | 30.6 | 2.8 | 9.0 | 1.5 |

A step has n² frames, so 240 validators saturate this machine at any rate.

## Unfavorable inputs

| input | options | p50 ms | p99 ms | certified/s | cores |
| --- | --- | --- | --- | --- | --- |
| default |  | 446 | 635 | 28,382 | 26.1 |
| one signature per transfer | `--bundle-size 1 --rate 2000` | 348 | 499 | 1,918 | 23.8 |
|  | `--bundle-size 1 --rate 5000` | 432 | 718 | 4,742 | 28.0 |
| random IDs | `--random-ids` | 408 | 639 | 28,276 | 26.7 |
| 64 KiB payloads | `--payload-bytes 65536 --rate 1000` | 328 | 475 | 961 | 19.8 |
| one debtor | `--single-debtor` | 335 | 554 | 28,970 | 21.0 |
| look-up flood | `--lookup-rate 10000` | 455 | 765 | 28,208 | 27.0 |
| payload streams | `--watchers 10` | 430 | 631 | 28,573 | 27.3 |

- One signature per transfer is the most expensive input, because every validator checks every signature.
  One debtor is the cheapest.
- This ledger is small. [Storage](../docs/internals/storage.md#id-index) covers random IDs on large ones.
- The look-ups took 21 ms at p50 and 635 ms at p99. The streams delivered 193,425 payloads.

## An idle cluster

Five transfers from different banks, 3.2 s apart, took 320 to 341 ms: about six ticks, with no wait for
the idle round to end. The run used 4.7 cores, and at most 40 MB per validator.

```sh
echo submit_at_us,id,debtor,creditor,amount,currency,payload_bytes > idle.csv
for i in 1 2 3 4 5; do echo "$((i * 3200000)),$i,$i,0,100,USD,2048" >> idle.csv; done
target/release/pelham-bench run --validators 120 --trace idle.csv --outcomes outcomes.csv
```
