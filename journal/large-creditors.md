# Large creditors

## Problem

On 120 machines at 2940c5d the largest creditor fell seconds behind at 200,000/s without faults, and through the connector at 37,500/s under attack, while receipts were on time.
I sent a whole trace to one creditor on one machine, and logged by second how each payload arrived. The largest creditor has 40% of the load, so 80,000/s here stand for 200,000/s.

```sh
awk -v r=80000 -v s=5 -v n=24 'BEGIN { print "submit_at_us,id,debtor,creditor,amount,currency,payload_bytes"; c = int(n / 2)
    for (i = 0; i < r * s; i++) printf "%d,t%d,%d,%d,1,EUR,2048\n", i * 1e6 / r, i, (c + 1 + i % (n - 1)) % n, c }' > trace.csv
pelham-bench run --validators 24 --trace trace.csv --watchers 1 --link-delay-ms 15 --drain-timeout 4
```

| case | validators | rate, seconds | further options |
| --- | --- | --- | --- |
| no faults | 24 | 80,000, 5 | |
| attack | 40 | 30,000, 8 | `--byzantine 11 --attacker random` |
| connector | 7 | 15,000, 6 | `--byzantine 1 --attacker random --interface iso20022 --client-threads 10` |
| saturated link | 13 | 40,000, 6 | `tc` `htb` limits what the creditor's client and validator receive to 108 MB/s, an estimated 10% below their load, with a queue of 6 MB |

## Result

2940c5d against c008c39 with the change of b6b5764, alternately on 32 AMD EPYC cores. The latter also has new rules for the authors' limit and for copies.
Cells are the p99 of receipts and of payloads, in ms. In each third run the virtual CPUs waited about 600 s for the host, so those show little.

| case | commit | run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- |
| no faults | old | 608, 1,003 | 525, 770 | 5,763, 6,029 |
| | new | 390, 419 | 385, 407 | 5,832, 5,898 |
| attack | old | 733, 831 | 720, 794 | 7,295, 7,438 |
| | new | 779, 823 | 741, 786 | 6,090, 6,193 |
| connector | old | 605, 1,310 | 582, 741 | 795, 2,818 |
| | new | 548, 614 | 601, 643 | 729, 794 |
| saturated link | old, with 20 to 37% undelivered | 490, 6,291 | 494, 5,668 | 875, 6,225 |
| | new, all delivered | 354, 3,194 | 403, 3,407 | 540, 2,981 |

**Under attack the payloads' p99 did not improve.** It is only closer to the receipts': 45 ms, not 74 to 98. No local run reproduced the 250 ms of 120 machines.

## Each change alone

Single runs on a shared machine, unless a row says otherwise.

| change | evidence | gain |
| --- | --- | --- |
| a receive buffer of 2 MiB from the start (d66d833) | Without faults, up to 69% of a second's payloads went through replicas, and their pushes came later. `ss` showed windows of 84 to 115 KB and a receiver's round trip estimate of 913 ms | 13 validators, 50,000/s: receipts 517 to 336 and 449, payloads 573 to 365 and 496. Payloads through replicas: 45,000 to 0 |
| a pipelined connector stream (c3f00a9) | One task fetched a page, formatted it, and only then read the next | connector case for 8 s, with the next row's changes: payloads trail receipts by 111 ms, not 463 |
| more credit and no debt, hedges before the certificate, ranks by omissions, 12 concurrent reads (d693640 to 3ad90c3) | Honest gateways exhausted their credit, silent announcers kept their rank, and reads waited 130 ms for a slot | none shown in the p99; see below. No faults, idle machine: payloads' p50 561 and 505 to 370 and 444, p99 995 and 860 to 741 and **1,073** |
| bounds on requests in flight, shorter announcements, no reads through the own validator (c008c39) | On the saturated link, responses took 1.5 to 3 s, so each was requested again | saturated link, an earlier form with the next row's timeout: 5,571 with 26% undelivered to 4,751 |
| stale pushes are dropped, with `TCP_NOTSENT_LOWAT` (b6b5764) | Up to 8 MB of pushes waited at each gateway while replicas delivered the same payloads | saturated link: 4,751 to 2,933. Two later forms had 3,457 and 3,097, and received 583 and 644 MB for about 515 of payloads |

The attack case on an idle machine, with each change added in turn, for seeds 1 to 3. Cells are the payloads' p99 less the receipts', in ms. The differences are within the noise.

| 2940c5d | credit | hedges | ranks | concurrent reads and the connector |
| --- | --- | --- | --- | --- |
| 110, 69, 85 | 314, 78, 164 | 70, 96, 138 | 62, 184, 75 | 74, 66, 160 |

## Failures and wrong guesses

- **Credit and budgets as the cause.** I built four changes from calculation before I logged a run without faults. The cause was TCP's receive window.
- **BBR's start-up.** CUBIC was as late for the first two seconds.
- **Waiting for late pushes.** The client delayed its requests by three times the median gateway's lateness. The queue was at the few busiest gateways, so the median stayed near 0.
  On a link of 104 MB/s for the client alone, its p99 was 3,572 ms. The old code's was 631, but that read through its own validator, outside the limit.
- **Dropping stale pushes without `TCP_NOTSENT_LOWAT`** gained nothing (5,866 against 5,571), because they waited in the kernel.
- **Emulating the link by sleeping in the client** queued in the receive buffers and exempted the own validator, so I discarded those runs.

## One client

[Release 0.2.0 certified the read traces faster](one-machine-against-releases.md), but the reader is not the cause. At c3f00a9, 150,000/s of 2 KB gave 118,036/s with the reader and 103,262/s without.
That run had 5,687 refusals for 2,975 bundles, which waited 496 ms at the gateways for a batch. One debtor reached 128,456/s on the disk and 157,026/s on `tmpfs`, on 4.3 and 5.2 cores,
and waited 230 to 274 ms there. So the ledger's admission limits both cases. Which of its rules does was not isolated.

| case, as in that entry, in the series above | certified/s | p99 ms | generator's cores |
| --- | --- | --- | --- |
| submit 300,000/s, 2,048 bytes | 142,067; 38,732; 91,740 | 3,842; 6,541; 5,550 | 3.5; 2.3; 3.1 |
| read 400,000/s, 256 bytes | 255,356; 210,118; 202,875 | 2,883; 5,374; 3,883 | 4.7; 3.8; 4.7 |
| read 150,000/s, 2,048 bytes | 112,679; 118,335; 40,908 | 1,663; 1,400; 6,651 | 6.0; 6.3; 4.3 |

The virtual CPUs waited 1, 136 and 665 s for the host in the three runs. Submitting took 25 µs of CPU time for each transfer of 2 KB, with the generation of its payload, so 300,000/s would need 7.5 cores.

## Left

- Neither 300,000/s submitted with 2 KB nor 400,000/s read is shown. The push cache is still one map under one mutex.
- A saturated link still carries 13 to 25% of the payloads twice.
- The bounds on requests, the dropping of stale pushes and the receive buffer have no tests. Only these runs cover them.
- The changes added about 210 lines to the client and the gateway, unit tests included.
