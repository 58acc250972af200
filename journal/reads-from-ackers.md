# Replicas read from the ACKers

It changes the timing, the ranking and the groups of [reads-at-availability.md](reads-at-availability.md).

## Problem

On 120 machines under `mixed` and `random`, the payloads' p99 was 280 ms above the receipts' at 30,000/s, and 900 ms above at 3,000/s. So bytes were not the cause. On one machine with 40 validators the gap was 70 ms, as in every earlier attempt to reproduce it.

The difference is the replica's limit of 500 writes a second. A withholding author leaves half of the honest validators without a chunk, so a read asked nearly all holders, in two or three waves. That is 87 writes at n = 120, but 29 at n = 40.
Denials also lowered the rank of honest holders below that of untested Byzantine ones. With the limit divided by three, 40 validators showed the same queue: a read of announced payloads took 300 ms at the median, not 97.

## Changes

| change | reason |
| --- | --- |
| A read asks the validators that had ACKed its batch | no denials, so one wave of about 1.6 times the data chunks |
| A batch is announced when it is available, not at 2f + 1 READYs | one step earlier, and blocks are now proposed on ACKs |
| The announcement starts the wait for the request batch | the first request did, which cost a second round trip |
| 1,000 writes a second, and 4 groups in place of 6 | a request batch in each round; fewer replicas share more packets |
| Announcers get one verdict each 500 ms | each cut-off used to move clients to other replicas, each of which first has to find the dishonest holders |
| A large read goes to a second announcer after 130 ms, not 220 | a read now takes 75 ms |

They were measured only together, with both limits divided by three, on 16 shared cores:

    pelham-bench run --validators 40 --byzantine 11 --attacker random --rate 3000 --duration 10 --link-delay-ms 15 --random-ids --watchers 40

| | before | after |
| --- | --- | --- |
| a read of announced payloads, p50 / p90 ms in a typical second | 320 / 520 | 75 / 150 |
| replicas that read slices | 17 | 10 |
| receipts, p50 / p99 ms | 474 / 853 | 466 / 807 |
| payloads, p50 / p99 ms | 557 / 979 | 481 / 827 |

The floor of a read is two round trips, or 60 ms. The rest of the tail is replicas that are cut off.

On [the sixth cluster](cluster-runs-0.7.0.md#sixth-cluster), which had other changes too, the payloads' p50 and p99 under `mixed` and `random` were 30 and 79 ms above the receipts', against 168 and 283 on the third. Each is one run, and the later one was void because a client started late.

## Not built

- **Announcing at storage.** It gains 100 ms only for the replicas that have the batch, and the author chooses those.
- **Holders push slices to clients.** It needs no replica and no request, but about 70,000 writes a second, against 9,000.
- **One replica for each author, which reads whole chunks with proofs.** No dishonest slice could delay it, but every creditor would depend on 24 replicas and their spares.
- **The debtor's validator keeps a copy.** The attacker silences the largest debtors' validators first.
