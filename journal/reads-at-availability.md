# Reading payloads at availability

## Problem

With [pushes and a fetch after the certificate](payload-push.md), the payloads' p99 on 120 machines under `mixed` and `random` was 1.5-1.6 s on 4 cores and
1.8-2.7 s on 2, and 4.5 s on 2 under a flood of retries. Byzantine gateways carry about 30% of the load and push nothing. A stream is in order, so one late payload holds
up all later ones. Every stream also downloaded every bank's entries, and the client and the sync service each had their own hedging rules and rankings.

## Old against new

120 machines at 30,000/s, single runs of 10 to 30 s. The rounds and admission changed in between, so compare the payloads with the receipts of the same run. p99 in ms.

| case | cores | 0fb3323: receipts, payloads | cad7327: receipts, payloads, worst creditor |
| --- | --- | --- | --- |
| no faults | 4 | 438, 459 | 414, 426, 520 |
| `mixed`, `random` | 4 | 1,147-1,223, 1,516-1,614 | 1,057, 1,327, 1,425 |
| `mixed`, `rotate` | 2 | 1,340, 1,712 | 1,368, **2,073**, 2,228 |
| the same by pauses | 2 | 9,494, 9,699 | 1,409, **2,212**, 2,408 |
| no faults | 2 | 486-534, 561-627 | 1,802, **6,914**, 7,143 |
| `slow-gateway` | 4 | | 868, 893, 958 |
| a flood of retries; of reads; of junk | 4 | | 856, 983; 840, 1,057; 963, 1,556 |

The 4-core runs of cad7327 lack the largest debtor's figures. On 2 cores cad7327 was worse than the old design, because the machines of the largest debtor and creditor
saturated. Without readers its receipts' p99 was 660 ms. Readers cost the median machine only 0.02 cores in the validator, 0.02 in the client and 9 Mbit/s.
But the largest debtor's machine received 12 MB/s more, and the largest creditor's 29 MB/s more for 25 MB/s of payloads.

## Each mechanism alone

`pelham-bench run --validators 40 --byzantine 11 --attacker random --rate 20000 --duration 10 --link-delay-ms 15 --random-ids --watchers 40` on an idle 32-core machine,
one run each, with a temporary trace. *Page* is the time from the first stream's page of a height to this stream's, and *payload* from there to the delivery. Cells are
p50 / p90 / p99 in ms, by transfer. The base had two announcers, each asked for everything missing, and waited at the certificate for a pending request.

| variant | page | payload | p99 of receipts, payloads |
| --- | --- | --- | --- |
| base, in a run with much steal | 22 / 71 / 198 | 13 / 110 / 238 | 1,688, 1,761 |
| no pushes | 10 / 34 / 72 | 62 / 262 / 521 | 790, 1,016 |
| no announcements | 9 / 25 / 43 | 104 / 250 / 374 | 782, 950 |
| one page source, not three | 11 / 22 / 140 | 6 / 98 / 192 | 795, 864 |
| only the first announcer is asked | 11 / 29 / 67 | 14 / 149 / 248 | 823, 897 |
| announcements every 30 ms, not 80 | 11 / 26 / 40 | 6 / 112 / 242 | 836, 905 |
| announcements when a batch is stored | 9 / 25 / 42 | 7 / 135 / 300 | 778, 881 |
| three announcers, and no wait at the certificate | 11 / 40 / 65 | 8 / 62 / 131 | 1,344, 1,384 |
| base under `slow-gateway` | 5 / 15 / 26 | 2 / 9 / 62 | 660, 664 |
| base under `rotate` by pauses | 9 / 27 / 32 | 5 / 45 / 91 | 709, 725 |

Pushes, announcements and the race for pages each take 100 ms or more off a p99, so none was deleted. Without pushes the median validator also moved 205 Mbit/s, not 160.
A read of announced payloads took about 90 ms at the median and 500 ms at the 99th percentile. So starting earlier gains less than asking more replicas.
Announcing at storage also made 355 reads fail, where the other variants had none.

## Decisions

- **Three announcers and no wait, but only for 32 KiB.** I first built it for any size. That would triple the 7 MB/s that the largest creditor reads through replicas,
  on the machine that saturates first. Large reads are therefore requested once, like the row "only the first announcer".
- **Header probes for large pages.** A large bank's ranges and proofs are about as long as the whole block, so two more sources cost it about 5 MB/s.
- **Fallback by load.** Each delivery used the same first five replicas, of 40 MB/s each. At 400,000/s the largest creditor needs 330 MB/s, and it never caught up.
  The window of 96 MiB and the holders' cache of 32 MiB, which is about a second at that rate, were limits of the same kind. All three were found by calculation.
- **Subscribing again on earned credit.** With six gateways and 48,000 transfers/s to one creditor, 83,000 of 384,000 payloads arrived ahead of their certificates, and then 329,000.
- **A budget for live payloads alone.** Found by reading: 33 members that named false announcements or read whole blocks would have left the largest creditor 1.2 MB/s at each replica.
- **A shared order of replicas,** so that a fallback reaches one that has its connections open. Not measured alone.

Not built: replicas that read the batches of suspected gateways unasked. That saves a round trip, but a gateway that pushes only some payloads defeats it.

## Other measurements

All on a 32-core machine at a load average of 150 to 300.

- **One reader.** A process that only streamed 48,000 payloads of 2 KiB a second took 16 to 18 µs of CPU time for each, so 400,000/s need about 7 cores. That rate was not run.
  Copies, AES and BLAKE3 were about 40% of the profile, and the push cache's hash map 10%.
- **Look-ups.** Only two concurrent look-ups went straight to a validator, and the others waited 10 ms for a batch. With 32, `measure_lookups --connections 16` got 1,281, 1,718 and 2,298
  a second, at 0.19 ms of the connector's CPU time each.
- **Memory.** In 20 minutes at 1,500/s with payloads of 512 bytes and 100 look-ups a second, the two validators whose banks streamed held 150 and 153 MiB in minutes 2 to 4, and 167 and 165
  in the last two. One whose bank did not stream went from 157 to 171. So reading adds no growth.

## Later steps

All found by reading. `pelham-bench run --validators 13 --byzantine 3 --strategy withhold --attacker rotate --rate 30000 --duration 8 --watchers 13 --link-delay-ms 15 --client-threads 2`
ran with three seeds on a shared 32-core machine. The largest creditor's p99 exceeded that of the receipts by 48, 80 and 266 ms at bd3ebb2, and by 16, 88 and 139 ms with these steps.
The receipts' own p99 varied from 631 to 1,667 ms with the machine's load, so that shows no gain, and no run reproduced the tail on 120 machines.

- **Announcers pay at the request.** A response was charged to its announcer's credit on arrival, and dropped without credit. The largest creditor reads 7 MB/s through replicas,
  so a new announcer's 4 MiB lasted 0.6 s, less than the time to a certificate under `rotate`. The rest was downloaded, hashed, dropped, awaited until overdue, and read again.
  Now a payload is requested only from an announcer that has credit, so three share the load and no response is dropped. That this caused the 2,703 ms below is a guess.
- **Credit after a fetch.** When the fetch after the certificate won, the payloads that had arrived meanwhile behind a missing one were never claimed, so honest gateways and
  announcers lost their credit just when the stream was late. They are now claimed, and pending requests are refunded.
- **Bad encodings.** The number of replicas asked only doubled, so f + 1 = 34 claims took six round trips, and each response repeated all of up to 1 MiB of payloads. Now it takes three,
  with only the disputed payloads. Asking all 34 after one claim would take two, but one Byzantine replica could then multiply every read by 34.
- **Callers count claims.** A trait with six hooks described each kind of read, and a pinned read had its own loop. Now one `Fetch` returns verified answers, and each read is a plain function.

Not merged: the client's connection, a holder's connection and the spare pool. The first has unordered responses and pushes, the second ordered responses and paced writes, and the third
one request at a time, so that [none waits behind TCP's backoff](bulk-requests.md). The gateway and the sync service already share `Throttle`, and all reads share `HedgedFetch`.

## Left

- The limit of 32 KiB, the probes and the fallback by load came after the table above. With them, at 12be9af on 120 machines of 2 cores, the p99 of receipts and payloads was
  2,785 and 2,720 ms without faults, 1,663 and 1,778 under pauses, and 1,172 and **2,703** under `rotate`. That last tail is the largest creditor's, and its cause is not known.
  That commit sent no spare request for a read of over 128 KiB after the certificate, unlike cad7327, so I took that limit out again. The effect has not been measured.
- A Byzantine debtor's badly encoded payload needs f + 1 replicas' verdicts, and holds up its creditor's stream for three reads with a reconstruction each. No strategy measures that.
- The snapshot download keeps its own ranking, by latency, with a congestion window.
