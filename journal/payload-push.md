# Pushing payloads

[Reading at availability](reads-at-availability.md) has since replaced the lanes and the fallback described here.

## Problem

With [slices only](payload-delivery.md), the worst creditor's p99 on 120 machines was 1.0 s without faults, against 0.45 s for receipts, and up to 14 s under attack.
Every fetch started after the certificate. The largest creditor made 47 a second through 16 validators, of which one was nearly always cut off, and its window held 0.7 s.

## Options

| option | verdict |
| --- | --- |
| Read slices once a batch is available | Not built. It hides 150 to 400 ms, but saves no packet, and needs unverified announcements. |
| Push to the creditor's validator | Rejected earlier: that validator may be silenced. |
| Holders push slices to clients | Not built. A slice holds bytes of the neighboring payloads, and under withholding the largest creditor would receive 56 MB/s. |
| One relay reconstructs each block for all creditors | Not built. It moves 15 MB at once through a validator that every quorum needs. |
| Debtors prefer gateways that have pushed to them | Not built. It defeats only the benchmark's attacker: another would push to the large debtors alone. |
| The gateway pushes to the creditor's client | Chosen. No third machine is involved. It costs a connection from each streaming client to each validator. |

## Steps

Local figures are single runs at n = 30 and 12,000/s, with `--link-delay-ms 15 --random-ids --watchers 30`, on a machine that other jobs saturated. Runs that got under
7 cores collapsed, before and after these changes, and are left out. Few steps were measured alone.

| step | result |
| --- | --- |
| pushes | without faults, the median payload arrives 2 ms after the median receipt |
| a stream leaves a late validator after 55 ms instead of 160, and returns to its own | not measured alone |
| blocks and batches are fetched on the standing connections, with at most 4 spare handshakes a second | not measured alone |
| TCP retransmits after 60 ms, without backoff | under `random`, the 90th percentile of a request to a peer fell from about 270 to 145 ms |
| the number of holders follows the rate of missing slices | a read under `withhold` takes one round trip: median 39 ms |
| all of those, `random` | p99 of receipts and payloads: 0.72 and 1.11 s with `withhold`, 1.04 and 1.40 s with `equivocate` |

## Mistakes

- **Pushes alone did not reduce the cost of an attack.** On 120 machines under `mixed`, 30% of the payloads went through Byzantine gateways, so nearly every page still
  needed a read, of up to 87 requests. Service threads took 17% of a core. Creditors now share lanes, whose reads share packets.
- **Batch fetches waited behind slices.** On the standing connections they shared the saturated limit on writes, for up to 400 ms.
- **A stream subscribed only as payloads arrived, and only while it was current.** One that started under attack fell behind, and then needed more reads.
  As little as 35% of the payloads were pushed, and delivery took up to 16 s.
- **A lane that was cut off cost up to 1.1 s,** because only one read in five had credit for a hedge. A probe now accompanies each read, and one in two may be hedged.
  Locally under `mixed` and `random`, the 90th percentile of a small read fell from 294 to 207 ms, for 57% more reads at the lanes.
- **The rest of a full page counted as a repeated read,** and so came from the smallest budget. Any gap of 0.55 s between certificates fills a page. Large creditors then
  also stayed on pages of their own entries, which are meant for old heights. Both were found by reading, and their effect was not measured.
- **Hedged reads also counted as repeated,** because they arrive out of order, and probes shared their budget. After the probes were added, one run of `mixed` with `random`
  on 120 machines had a delivery p99 of 8.1 s, against 4.5 to 8.3 s before. Budgets now track ranges, and probes have their own.

## On 120 machines

Single runs of 12 to 30 s at 30,000/s, from a cold start. Agreement changed in the same period, so the gain is not that of delivery alone. Times are in ms.

| case | receipts, p50 / p99 | payloads, p50 / p99 | the largest creditor's p99 |
| --- | --- | --- | --- |
| no faults | 349 / 755 | 377 / 1,262 | 1,393 |
| `withhold`, `random` | 765 / 1,574 | 1,221 / 2,687 | 2,343 |
| `mixed`, `random` | 926 / 2,032 | 1,663 / 7,930 | 3,195 |
| `flood`, `random` | 1,002 / 3,893 | 1,327 / 8,389 | 4,014 |

The target of 2 s is missed under these attacks. Under `mixed`, the median machine's service threads fell from 17% to 8% of a core. A read through a lane took 240 ms at the median
and 500 ms at the 90th percentile, of which the slices took 85 and 280.

## Left

- The tail under `mixed` is the largest *debtor's* stream. Its machine is saturated, a page takes it 0.4 s, and it reads one page at a time, so it stays 4 to 7 s behind.
  The bank of a flooding validator starves likewise. Pages are not pipelined.
- Lanes do not avoid the machines of large banks.
- The fallback still starts after the certificate, and adds 0.4 to 1 s to the median on 120 machines wherever Byzantine gateways carry load. A lane could read the
  batches of authors that do not push as soon as they are available, and push the result.
- A new lane needs several reconstructions to find the dishonest holders, which slows its first seconds.
- The benchmark's Byzantine validators answer clients' reads at once. One that delays each answer to just below the hedge delay was not tested.
