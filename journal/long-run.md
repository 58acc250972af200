# The long run

## Problem

No run had lasted more than a few minutes, so nothing showed whether memory, descriptors or local disk grow with the history. The goal was two hours, on 45 GB of disk.

| option | why not, or why |
| --- | --- |
| two hours with empty payloads | instructions, entries and IDs alone take about 200 bytes a transfer: 430 GB |
| delete old archive objects meanwhile | replaced disks are restored from them, and ten ID indexes alone would take 63 GB |
| `mixed` Byzantine validators | they store the ledger too, and add junk to it |
| 11 minutes, 32-byte payloads, silent Byzantine validators | chosen. It is an ordinary `run`, so the whole ledger is still replayed against the model |

## Runs

| run | result |
| --- | --- |
| n = 6, 8 minutes, no faults | local disk and descriptors flat. Memory rose from 340 to 400 MB in the last five minutes |
| n = 4, 10 minutes, to explain that | the ID filters grew by 4 bytes an ID, which is about half of the growth. Void: other work exhausted the machine's memory. It left 1.5 million transfers unanswered, and a read of old balances was refused for 30 s |
| n = 13, 11 minutes, load average 80 to 140 | no violation, but p99 1,740 ms, and 0.5% of the transfers took over 2 s. A replaced disk reached 632 MB under a limit of 268 MB, and had not repaired its chunks after 330 s. A healthy one reached 324 MB during 40% steal time |
| the same on later code | [below](#the-hour-of-bd3ebb2) |

The third run's backfill wrote faster than segments moved, which on a large ledger fills the disk. Backfill, the import of chunks and urgent repair now pause while the
directory is above seven eighths of its limit, unless no segment is sealed. The replaced disk then peaked at 261 MB. Its faster repair came from [importing chunks](snapshots.md).

## What still grows

- `store.repair.locations` takes 20 bytes a batch wherever batches were repaired, and stays local. It is rewritten when an old chunk is repaired again, so it cannot be sealed.
- The ID index's filters, up to their limit, and its descriptors.
- Memory stepped up by 50 to 100 MB on the peers of each replaced disk. Read caches that fill for the first time are the likely cause; that is not confirmed.

## Preparing an hour

An hour has 108 million transfers. Their IDs take 5.1 GB on each validator's own disk, and with 16-byte payloads its archive grows by 20 GB. Deleting archived objects would now start a restoration
that no peer could serve, so `--archive-directory` puts the archives in memory instead.

Two trials had four validators, a random cut-off, four restarts and two lost disks, on 8 cores that other work shared at load averages of 160 to 430. Neither had a violation or an unanswered transfer.

| run | latency | memory of the validator without faults |
| --- | --- | --- |
| 3 minutes, at a raised priority | p99 973 ms, none late | 556 MB at the end |
| 15 minutes | p99 5.2 s, 13% late | 649 MB after 5 minutes, and 655 to 779 MB from then on. A wiped validator held 1 GB until its next restart |

## The hour's late transfers

The hour of bd3ebb2 had 242 late transfers, by up to 5.1 s. It logged no bundles, so the cause is inferred from its timeline and from shorter runs. It is very probably the client's limit on copies.

- Only two periods, seconds 156 to 164 and 1,445 to 1,446, had a p99 over 1 s. Their p50 stayed at 82 to 102 ms, and no scripted fault, slow fsync or scheduling gap fell into them.
- Most of those p99s were near 1.1 s, when a client closes a silent connection and submits its bundles again. So those bundles had got no copy.
- At n = 4 the attacker holds a quarter of the gateways, and clients sent 0.25 copies a bundle. In a logged run of 170 s, the debt that we estimated from the log reached about its limit several times.
- In a logged run on a machine that stalled, standbys asked for one bundle 26 times in 3.4 s, and got no copy. Young bundles, which mostly settle anyway, compete with old ones for whatever is repaid.
- Runs of 20 to 170 s under six schedules had no late transfer with the real limit. With 5% of it, two of three runs showed the hour's pattern.

| option | result |
| --- | --- |
| exempt a bundle once a much later one has completed | a light client multiplied its load by 1.72 in the model of congested gateways, whose bound is 1.5 |
| reserve a quarter of the limit for bundles over 500 ms old | at 20% of the limit, one run each: p99 312 ms against 261 ms, and a maximum of 1.0 s in both |
| give those bundles a further quarter of the real limit | at 5% of the limit, three runs each: maxima of 684, 672 and 731 ms against 1,516, 829 and 1,167 ms |

## The replay

The hour's checks took 11 minutes, because one member's client read all blocks, and other members' reads get 6 MB/s from a validator. Each validator is now read through its own member's client,
64 heights at a time. The replay of a 2-minute run, 3.6 million entries, then took under 10 s with 16 cores allowed. The validators' reads took over half of its CPU time.

## The hour of bd3ebb2

This is one run of commit bd3ebb2, on 8 cores of a shared virtual machine. It used `run`, with four restarts, one after a power loss, and two lost disks, but no archive outage and no watchers.

| measure | result |
| --- | --- |
| transfers | 108 million, all certified and replayed, with no violation; 26,499/s in the worst 5 s |
| latency | p50 82 ms, p99 217 ms. The median second's p99 is 221 ms in the first minute, and 188 ms in the last |
| late | 242 transfers, by up to 5.1 s. Their cause was not traced |
| memory, median | 630 MB in the sixth minute, 860 MB after both lost disks, and 680 MB in the last |
| descriptors, median | 111 in the sixth minute, and 150 in the last. Each [run of the ID index](../docs/internals/storage.md#id-index) holds one |
| local disk without the ID index | a median of 210 MB throughout; the highest sample was 474 MB |
| restarts | ready after 1.3 to 2.0 s |
| lost disks | ready after 43 and 111 s |
| the first minute, afterwards | each validator returned 240 sampled transfers at their original positions, with their payloads |
