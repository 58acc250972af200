# Random packet loss

## Problem

At MTU 1500 with 1% loss between sites, p99 under attack was 6 s. A step then needs about 3,900 lossy links with
11 packets each, so it waits for the worst of 400 repairs, and a lost last packet waited for a heartbeat.

## Results

The model (`step_model.rs`, n = 120, 150 ms cut-offs, 15,000-byte frames):

| case | ms per step | KB per validator and step |
| --- | --- | --- |
| no loss | 57-59 | 1,552-1,597 |
| 1% loss, before | 147 | 1,540 |
| parity, loss measured over 2,048 packets after 1 s of warm-up | 92 | 1,777 |
| parity, 8,192 packets plus one standard deviation, after 3 s | 62 | 1,948 |
| 1% loss and 500 ms cut-offs, before and after | 166, 55 | 1,433, 1,766 |
| 60,000-byte packets and 1% loss, before and after trailers and repeated gap reports | 140, 120 | 1,512, 1,581 |

The first estimator probably left some links unprotected, and the worst link sets the pace; its warm-up changed too, so the two effects
are not separated. Large packets get no parity, which would double their bytes, and stay slow under loss.

Real processes on a shared machine (n = 24, 30 ms round trip, MTU 1500, 1% loss, 25 ms tick). The first build ignores
the reported loss, so it sends neither parity nor trailers. Times are p50 / p99 / max in ms.

| case | without | with |
| --- | --- | --- |
| frame delay | 16.5 / 68 / 148 | 16.5 / 20 / 52 |
| cores; MB/s | 3.0; 351 | 4.0; 471 |
| frame delay under 150 ms cut-offs | 17 / 70 / 128 | 17 / 25 / 51 |
| rejoin | 36 / 87 / 130 | 28 / 53 / 84 |

The model ran with a limit of 25 decodes a second, as did these processes.
Encoding 11 + 3 packets takes 2.6 us. Decoding takes 276 us, so each peer may cause only 15 decodes a second: 14% of
the frame thread for 33 Byzantine peers. A code over GF(2^8) should be far cheaper for groups this small, and was not tried.
Segmentation and receive offload were already in use; `sendmmsg` was not tried.

## What the tests caught

- A late parity packet of an older group applied its counts to the current group, and produced a corrupt frame. The seeded
  test with loss, duplication and reordering found it before it was committed.
- Parity for retransmissions let a lying peer exceed its traffic bound. Both now share one credit.
- Reordering by 2 ms, with no loss, already cut a 4 MB/s link to a fifth: overtaken packets counted as congestion. A receiver that
  sees reordering now tells the sender to judge loss by time alone.

## Client connections, on one machine

The kernel had no netem. So the benchmark's own namespace got `ip link set lo mtu 1500 gso_max_segs 1` and an nftables rule that drops 1% of the TCP packets, and a temporary patch limited `--link-delay-ms` to TCP and chose the congestion control.
Without that patch the delay line was the bottleneck. Single runs on 16 shared cores:

    pelham-bench run --validators 13 --rate 10000 --watchers 13 --link-delay-ms 15 --duration 8 --random-ids

| p99 in ms | receipts | the worst bank's | payloads | the worst creditor's |
| --- | --- | --- | --- | --- |
| no loss | 304 | 336 | 309 | 322 |
| 1% loss, BBR, which is the default | 337 | 410 | 399 | 465 |
| 1% loss, CUBIC | 1,424 | 1,729 | 1,466 | 1,630 |

So the streams fall behind only on a kernel that refuses BBR. With it, receipts stay within 25%, and payloads do not: 80 to 140 ms are a few retransmissions, which QUIC would need too. Neither QUIC nor more connections were measured.
Under `mixed` and `random` at 16,000/s the payloads' p99 was 5.3 s without loss and 7.1 s with it, while 16 to 25% of them came through read replicas. That path was not traced, and is where I would look next.

## Transports for clients

A test program sent messages at a fixed interval through a TUN device with 30 ms of round trip, an MTU of 1,500 and 1% loss each way. Each case had 12 to 32 connections for 8 s. TCP had Pelham's socket options, and QUIC was quinn 0.11 with one stream for each message.
Cells are p50 / p99 of the one-way time in ms, whose floor is 15.

| transport | 4 KB each 100 ms | 48 KB each 100 ms | 256 KB each 250 ms |
| --- | --- | --- | --- |
| TCP with BBR, no loss | 16 / 16 | 29 / 30 | 30 / 31 |
| QUIC with BBR, no loss | 15 / 15 | 15 / 21 | 45 / 199 |
| **TCP with BBR** | 16 / 144 | 48 / 147 | 66 / 107 |
| TCP with CUBIC | 18 / 75 | 269 / 2,057 | 3,517 / 5,979, and 57% undelivered |
| four connections in turn | 16 / 141 | 47 / 155 | 55 / 172 |
| each message split over four | 15 / 112 | 54 / 299 | 66 / 177 |
| each message on two | 16 / 16 | 47 / 71 | 55 / 80 |
| a small packet 3 ms after each message | 16 / 60 | 48 / 252 | 65 / 105 |
| a retransmission margin of 15 ms, not 60 | 16 / 94 | 47 / 97 | 66 / 132 |
| QUIC with BBR | 15 / 81 | 15 / 82 | 68 / 137 |
| QUIC with CUBIC | 15 / 51 | 80 / 708 | 5,231 / 7,840, and 79% undelivered |

The congestion control matters, and the transport hardly does. More connections do not help. QUIC saves 60 ms at the p99 of small messages, but those are receipts, which come six times, and pushes, which have 100 ms to spare.
The one message on the critical path is a large upload, for which QUIC was no faster, and slower without loss. Only a second copy beats TCP everywhere, and the largest banks' uplinks have no room for it.
A margin of 20 ms changed nothing in two runs of 13 validators: the receipts' p99 was 440 and 443 ms, against 417 and 428. So clients stay on one TCP connection with BBR.

The tail of 2.4 s on 120 machines under attack and loss was probably [the replicas' queue](reads-from-ackers.md), which each retransmission lengthens.

## All packets, on one machine

After that change, with the mesh at an MTU of 1,500 too, on 16 shared cores:

    scripts/run-with-loss 10 pelham-bench run --validators 13 --rate 6000 --duration 8 --link-delay-ms 15 --random-ids --watchers 13 --seed SEED

| seed | p99 of receipts without and with loss, ms | of payloads | the worst creditor's | each bank's p99 of receipts |
| --- | --- | --- | --- | --- |
| 1, whose run without loss had a stall on the busy machine | 1,220, 593 | 1,229, 598 | 1,262, 614 | -56 to -49% |
| 2 | 428, 471 | 430, 475 | 453, 496 | -2 to +24% |
| 3 | 422, 458 | 430, 473 | 500, 481 | -8 to +12% |

The median rises by 65 ms. In an earlier pair, 23 ms of 54 were in `batching` and 23 in `inclusion`, so the mesh's repairs cost about as much as the uploads'.
