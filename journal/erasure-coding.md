# Erasure coding or full replication

## Problem

A certified payload must stay readable with 33 Byzantine and 10 silenced validators. Full
replication makes every read local, but at 30,000 transfers/s of 2 KiB each validator must receive
and write 61 MB/s, and 120 validators on one machine 7.4 GB/s. With a 34-of-120 code each gets
1/34 of that, and a read reconstructs from peers.

| option | commit | chunks that reconstruct a bundle's payloads |
| --- | --- | --- |
| erasure coding | 86be9d4 | q - f - k = 34 |
| replication | d1f6369 | 1, so every chunk is a full copy |

The replication commit keeps the Merkle tree over n chunks, so the client and the gateway hash every
copy. A design made for replication would hash once: the CPU figures are an upper bound, and the
byte figures are not affected.

## Measurements

The options ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores and no
AVX-512. No run had a violation. Bytes are per validator, and memory is the largest resident set.

```sh
pelham-bench run --validators 120 --rate RATE --duration 8 --drain-timeout 5 --seed SEED
```

| rate | option | seed | p50 ms | p99 ms | certified/s | cores | rounds/s | network MB/s | disk MB/s | memory MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 | erasure coding | 1 | 475 | 663 | 1,887 | 27.0 | 8.45 | 7.12 | 0.83 | 70 |
| | | 2 | 458 | 614 | 1,867 | 26.5 | 8.64 | 7.11 | 0.84 | 69 |
| | | 3 | 461 | 651 | 1,881 | 26.4 | 8.67 | 7.19 | 0.85 | 74 |
| 2,000 | replication | 1 | 557 | 1,001 | 1,868 | 27.6 | 7.96 | 11.44 | 5.28 | 188 |
| | | 2 | 567 | 977 | 1,865 | 27.8 | 7.84 | 11.39 | 5.25 | 201 |
| | | 3 | 548 | 853 | 1,867 | 27.2 | 7.93 | 11.36 | 5.17 | 193 |
| 10,000 | replication | 1 | 8,994 | 12,918 | 24 | 29.6 | 0.29 | 30.94 | 11.10 | 510 |
| 30,000, 12 s | erasure coding | 3 | 624 | 1,105 | 28,386 | 29.4 | 7.35 | 12.03 | 5.34 | 202 |

Replication at 2,000/s uses the network, disk and memory that erasure coding uses at 30,000/s. At
10,000/s it collapsed, with 79,804 of 80,000 transfers unanswered. That would need 2.5 GB/s of disk
writes. The batch limits were not retuned for it.

**Choice: erasure coding.** Its costs are reconstruction on reads and chunk repair, neither of
which these runs load.
