# The frame transport

## Problem

With no spare validator, one that has been cut off must take part again within 50 ms and a round
trip, or an attacker that alternates between two groups halts the ledger. The mesh also moves 285,600
frames a second at n = 120 and a 50 ms tick, and the target was 5 of the machine's 32 cores.

All figures come from `mesh_benchmark`, 6,000-byte frames, on a shared 32-core virtual machine whose
load average ranged from 12 to 300. CPU figures for one build varied by 40%. The kernel had no
`netem`, so round trips above zero were only simulated. Times are p50 / p99 / max in ms.

[Rejoining](rejoining.md) and [packet loss](packet-loss.md) record later changes to the timers and to loss recovery.

## Datagrams or TCP with a standby

Both run the same link state machine and cipher, so the TCP figures don't include TLS records.

| case | UDP | TCP with a standby |
| --- | --- | --- |
| n = 120, cores (first build, a socket per peer) | 9.3 | 11.2 |
| n = 120, alternating 150 ms cut-offs, cores (first build) | 9.9 | 19.9, at 5,400 handshakes/s |
| the same, later build | 7.1 | 16.4, at 4,300 handshakes/s |
| the same, rejoin | 13 / 30 / 41 | 27 / 923 / 1,940 |
| n = 40, alternating cut-offs, rejoin in three runs | 11 / 25 / 30; 12 / 78 / 187; 17 / 523 / 1,190 | 13 / 27 / 33; 19 / 1,043 / never; 38 / never / never |
| n = 40, 2 s cut-off | 13 / 23 / 28; 24 / 41 / 44; 23 / 112 / 112 | 12 / 23 / 28; 13 / 27 / 30; one run timed out |
| n = 40, 2 s pause | 14 / 21 / 21; 35 / 86 / 103; one run timed out | 45 / 110 / 152; 64 / 148 / 174; one run timed out |
| n = 30, 30 s cut-off | 13 / 25 / 26 | 24 / 37 / 37 |
| n = 30, 30 s pause | 18 / 24 / 25; 39 / 62 / 62 | 58 / 74 / 111 |
| n = 40, 1% loss at MTU 1500, frame delay; cores | 2.6 / 21 / 112; 2.0 | 3.7 / 25 / 92; 3.5 |
| n = 12, 300 KB frames, 1% loss, frame delay | 14 / 41 / 82 | 514 / 3,745 / 4,764 |

The bad runs of both coincide with other jobs taking all CPU: frames between validators that were
never silenced then had a p99 of 25-390 ms too. The worst UDP run (n = 120, alternating) rejoined in
104 / 1,570 / 2,452. Under such load a few UDP runs and many TCP runs didn't connect within 12 s.

A standby handles a single cut-off as well as datagrams do. It fails when outages repeat, and it
turns CPU shortage into more work: a late peer looks like an outage, which costs a handshake. At
first each such false outage also restarted the pending dial, and some links never connected. The
last row is partly this implementation's fault: the link resends what TCP is still retransmitting.

**Choice: UDP.** TCP stays behind `MeshConfig::transport`.

## Where the CPU goes

The guess was 2-3 cores: about 7 us of kernel time and 1.5 us of AES-GCM per frame. The first build
took 9.3. Its profile was flat and looked like cache misses; AES-GCM was under 5%, and 100-byte frames
cost 6.2 cores against 7.5. A C program that only sends and receives gave the floor:

| sockets | drain every 4 ms | 12 ms | 12 ms, 100-byte frames |
| --- | --- | --- | --- |
| one per process, `sendmmsg` and `recvmmsg` | 4.4 | 3.7 | 3.2 |
| one per peer, level-triggered epoll | 8.6 | 8.2 | 7.4 |
| one per peer, edge-triggered | 8.8 | 7.9 | |

A connected socket per peer had been chosen because a flood then overflows only the flooder's buffer,
and 119 small buffers add up without root. The mesh now shares one socket, and opens a connected one
only for a peer that exceeds its share, or for all peers when stray traffic floods it.

That gave up one guarantee. A test had asserted that 16 MB of junk, sent while the receiver doesn't
drain, displaces no frame. The first such burst now costs one retransmission, and the test asserts
no displacement from the second burst on.

| build, alternated three times | cores (the second round was starved) |
| --- | --- |
| a socket per peer (`ca709d3`) | 9.0, 6.3, 8.1 |
| shared socket (`1582343`) | 8.4, 7.1, 7.5 |
| broadcast parts stored once (`8949662`) | 8.0, 6.8, 7.0 |

The shared socket gains much less in the mesh than in the C program. The mesh still uses one system
call per packet; `sendmmsg` and `recvmmsg` were not tried in it. Single runs of other changes:

| change | effect |
| --- | --- |
| drain every 10 ms instead of 4 | 7.2 to 6.2 cores; median delay 3.4 to 6.8 ms |
| broadcast parts stored once, n = 12, 300 KB frames | 1.1 to 0.8 cores |
| no polling for 30 ms before each flush | 5.4 cores; no extra packet or retransmission |
| MTU 1500 with offload (first build) | 9.3 to 10.9 cores, for five times the packets |
| 212,992-byte socket buffers, so that all peers are isolated, 30 ms busy | 8.8 cores; 0.06% retransmitted |

The 5-core target is missed at a 50 ms tick and 4 ms drains (5.7-8.0). At the 60 ms tick and 7 ms
drains that a 120-validator local cluster uses, the mesh takes 4.5 cores, and 5.2 under attack.

## Detecting loss without a timer

A retransmission timer must outlast a tick and an fsync, or it fires spuriously, and its backoff is
what makes TCP and QUIC rejoin slowly. Instead an acknowledgement echoes the latest packet's send
time plus the time for which the receiver has drained its socket since. This needs neither a
round-trip estimate nor synchronized clocks.

`LinkUp` fires on hearing the peer, not on an answer to one's own probe, which would add half a round
trip. For the same reason, the first acknowledgement after an outage resends everything in flight.

## Wrong guesses

- **Probing before reading the backlog of a pause.** Peers answered into a socket that was still full,
  and rejoining after 2 s took 47 / 84 / 96. Discarding the abandoned backlog unread, and asking for
  missing bytes after the drain, gave 13 / 21 / 23 (on a less loaded machine).
- **An acknowledgement only in a burst's first packet.** On a path that drops large packets, that is
  the one lost, so the link never learned to shrink them. Short packets now carry one too. Putting
  one in every last packet split each retransmitted segment in two.
- **Retransmission credit counted from time zero.** A lying peer drew 49 MB for 2 MB of frames, and
  could have renewed the credit by restarting. A seeded test caught it.
