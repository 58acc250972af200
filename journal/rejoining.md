# Rejoining faster, with fewer packets

## Problem

On 120 machines an attacker that moved every 150 ms stretched a step from 41 to 110 ms. Heartbeats (85 ms) and
probes (20 ms) were about half of all packets, and a packet costs those machines 80 us each way.

Figures come from the model in `crates/network/src/mesh/step_model.rs` at n = 120, seed 0, 9 simulated seconds.
Rejoin is the mean time until a whole released group and its peers have each other's frames. Changing only the
phase of the attack moved step times by up to 6 ms, so smaller differences are noise.

## Each change, in order

| change | ms per step | rejoin, ms | packets per step (empty) |
| --- | --- | --- | --- |
| old timers, 3 ms drains | 72 | 64 | 192 (101) |
| 1 ms drains | 70 | 62 | 195 (103) |
| heartbeat 125 ms, silence 140 ms, probes 35 ms | 66 | 58 | 142 (51) |
| cut-off detector and announcement | 63 | 54 | 149 (54) |

All four rows already skip a second resend after the same outage. At an 80 ms round trip the last two changes
together took a step from 166 to 125 ms, and its packets from 399 to 236. On the final code the detector
took 150 ms cut-offs from 72 to 63 ms, and 110 ms cut-offs, which end before any probe, from 87 to 77.

**The detector gains nothing against `pelham-bench`.** That drops a victim's packets at their receivers, so probes sent up
to half a round trip before the release get through. There a step took 63 ms with the old timers and 182 packets,
62 ms and 136 packets with the new ones, and 64 ms and 149 packets with the detector. It stays because an attack on
a victim's own uplink is the realistic one. With real sockets (n = 120, no delay) rejoining after 150 ms went from
12 / 31 / 52 to 7 / 12 / 18 ms (p50 / p99 / max), under different loads of a shared machine.

## Wrong guesses

We expected the announcement to save 20 ms. It saves 4, because the released machine's own packet queue is the
limit: probes, the announcement and the backlog are several hundred packets at 80 us each.

| option | result |
| --- | --- |
| probe every 1 ms instead of 3 while cut off | rejoin 55 against 54 ms |
| announce without the lost frames | 45% fewer retransmitted bytes, but 162 against 130 ms per step at an 80 ms round trip |
| don't answer probes that cross the announcement | rejoin 52 against 54 ms; it would endanger the per-link bound |
| that, and distant peers first | 50 ms; it needs round-trip estimates that peers could falsify |
| any newly heard peer causes an announcement | with the Byzantine links spared, early announcements recurred in every cut-off: 72 ms per step against 66 without a detector |

A peer whose announcement no majority answers is now ignored. The spared case still had 70 ms per step, because
the 9 simulated seconds include the one early announcement that each of the 33 peers gets per victim.

Peers can't probe more slowly than 35 ms. They can't tell a cut-off from a partial partition, which only probes repair.
Silence can't exceed 140 ms, since both sides must notice a 150 ms outage, and that caps the heartbeat interval.

## Spurious retransmissions

A validator that had not polled for 100 ms asked every peer to resend all it had in flight. It now asks only if a
socket held a third of its buffer. A suspended machine had a second cause: its packets wait outside the socket, so it
reported them lost. In the model (n = 24, 150 ms suspensions, 3 s) that resent 4.3 MB, and a 20 ms delay of those
reports made it zero. Neither was measured on machines with CPU steal.

## Measuring with real sockets

The kernel has no `netem`, so the benchmark delays packets through TUN devices. The first two partition runs had
rejoin maxima of 69 and 180 ms (without and with delay). They counted links that were never cut, whose next frame is up to a tick
away, and other jobs delayed ordinary frames by up to 54 and 169 ms. The later runs count only cut links.
