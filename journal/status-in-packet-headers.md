# The repair status travels in packet headers

Supersedes [the fixed poll interval](stale-margin-at-long-tick.md), and fixes [the missing versions](added-validator-lacks-versions.md).

## Problem

Each validator asked one peer every 100 ms, over TLS, whether it held all its chunks. With 120 validators that opened 14,280 connections on an idle network,
and a peer's damage took up to 12 s to show. A second timer recounted the lost batches every 50 ms, also on a validator that had never lost any.

## Options

| option | result |
| --- | --- |
| poll every 2 s | a prototype saved 9% of the validators' CPU time at a tick of 251 ms, but a sweep then takes 4 minutes |
| a mesh message at each change | not built. Messages arrive in any order, and those of an old process count too, so a replayed `complete` would hide a replaced disk |
| **four bytes in every packet header** | only a packet with a new highest number of the current incarnation updates the status, and it expires with the link |

The same word has the release's three numbers, which validators used to learn from the polls' handshakes.

The frame thread reads the status with its snapshot, from memory. That read wakes the count only on a validator that has lost something. Routine repair sleeps until its next step, or until a count above 0.

## Connections

Without polls, the first request to a peer waits for a handshake of two round trips, and an attack after a quiet period finds every connection closed. On 120 machines with 1% loss under `mixed` and `random`,
payloads had a p99 of 2,408 ms against 1,573 in release 0.6.0, in single runs. Other changes lay between those, and the cause was not isolated.

So where the genesis round trip is at least 10 ms, a validator opens its standing connections in the first 3 s, and sends nothing on them. On one machine a handshake adds no delay, and 14,280 of them
take about 10 s of CPU time, so there they open on demand.

## Costs

- Holders are ranked only by real requests.
- A peer whose mesh works and whose service port is blocked no longer lowers `disk_loss_margin`. Its chunks still exist.

## Timers that remain

The local scans run 5 steps a second, which is their pace of work. Restoration, certificate gaps and rate debts are checked once a second, and routine repair 4 times a second where
`min_repair_interval_ms` is 0. At about 40 us a wake-up, those take 0.05% of a core, so they have no events.
