# A connector refused a short backlog, and hid a long one

It supersedes the rule for a lack of CPU time in [the connector's threads](connector-threads.md). [A later comparison](connector-queue-comparison.md) measures what the queue gains and costs.

**Found by** a model developer. On 120 machines below the capacity, the largest bank got 5,762 and 7,374 refusals in two runs, each with a `Retry-After` of a second, and the p99 of pacs.008 was 2 s.
An open-loop generator then loaded `pelham connector` on one core, with 6 validators on four others, at 2 and 10 times what a closed loop had just settled. Each load lasted 7 s.

| how it showed | cause |
| --- | --- |
| At two thirds of the capacity, a stall of 250 ms in each 2 s got 11 to 14% of the payments refused | Requests waited in the scheduler, with the tasks that read sockets and refuse. So the limit had to be 12 ms |
| At 10 times, some HTTP/2 connections waited 7 s | Paused sockets polled a timer, and the first to wake took all the room |
| Admitted batches waited up to 11 s, and most of their refusals were late | A batch counted like one payment, and each was parsed on a thread of its own, beside hundreds of others |
| HTTP/1.1 requests were never refused | They were not counted |

**Fix.** Each thread has one queue for payments whose bodies have arrived, for both protocols and weighted by size. Only 32 are in the scheduler at a time, so sockets, refusals, answers and controls go first, and the queue can hold 300 ms.
Bodies of up to 1 MiB are parsed in their turn, [long XML on another thread](bug-long-message-blocks-its-worker.md). Paused sockets [resume](bug-paused-socket-reads-once.md) in their order. `POST /v1/transfers` bypasses the router, which took half of a refusal's time.

**The trade-off remains.** A refusal takes a fifth of a payment's time, and a third over HTTP/1.1. Done in full, a tenfold load would leave nothing for payments.
So a thread refuses while that keeps up: to about 2.5 times its capacity, or 1.3 times for single payments over HTTP/1.1. Beyond that the excess waits at its callers, and refusals get under a tenth of the time.

One run each on a busy machine, where the capacity varied by a fifth. Cells are the worst 5 s per second, the p99 of the admitted in ms from their scheduled time, and the share of refusals over 100 ms.
Callers have 8 HTTP/2 connections, or 15,000 for HTTP/1.1 (500 for batches), and drop what those cannot take.

| requests | capacity | 2 times, before | after | 10 times, before | after |
| --- | --- | --- | --- | --- | --- |
| pacs.008, HTTP/2 | 9,900 | 6,753, **5,911**, 53%* | 8,253, 801, 0.6% | 7,170, **7,255**, 68% | 9,459, **2,712**, 88% |
| JSON, HTTP/2 | 12,000 | 9,362, 273, 0.4% | 10,230, 707, 3.6% | 8,424, **7,298**, 87% | 11,609, 1,937, 97% |
| 100 in a batch, HTTP/2 | 22,000 | 22,320, 1,209, 26% | 24,320, 566, none | 26,560, **3,680**, 79% | 24,920, 1,178, 50% |
| pacs.008, HTTP/1.1 | 8,800 | 10,088, 1,632, no refusal | 9,254, **2,337**, 44% | 10,678, 1,554, no refusal | 7,775, **2,085**, all |
| JSON, HTTP/1.1 | 11,100 | 11,439, 1,494, no refusal | 12,733, 1,418, 50% | 12,539, 1,298, no refusal | 10,523, 1,644, all |
| 100 in a batch, HTTP/1.1 | 30,000 | 27,520, **11,473**, 62% | 26,180, 546, none | 26,500, 1,312, 94% | 24,260, **2,821**, 89% |

\* At 22,000/s. A quieter run settled 11,229 with a p99 of 406 ms. The old code refuses a part of the closed loop, so its loads in the first two rows were lower than the new code's.

**The target is missed:** only batches at a twofold load come close to all of 90%, 2 s and 100 ms. Single payments over HTTP/1.1 gain nothing beyond 1.3 times the capacity, and may have lost a tenth.
Where the excess waits, the latency is the callers' pending requests divided by the capacity, and a freeze waits in its socket too. Admitted payments of an overloaded connector take 300 ms longer than before.

With the stalls, no payment was refused in either of two runs.

## What failed

- **A pause at a longer expected wait.** The first refusals slow the queue down, so that a twofold load crossed any such limit. Sockets now pause only once the refusals' budget is used up.
- **A yield only for a payment that had not waited.** Over HTTP/1.1 the scheduler then held 13,000 tasks, and 99% of the refusals were late.
- **A yield that does not poll the sockets.** Batches over HTTP/2 then stayed unread, and a fifth of the capacity settled.
- **The same budget for HTTP/1.1.** At a twofold load 99% of the refusals were in time, but only 55% of the capacity settled.

**Tests.** `the_backlog_of_a_short_stall_is_served` fails with the old limit, `an_excess_that_cannot_be_refused_leaves_payments_nine_tenths_of_the_time` with the old budget, and `another_task_waits_only_for_the_scheduled_requests` without the queue.
`paused_sockets_resume_in_their_order_and_all_once_the_queue_is_empty` covers the order.

## Refusals at a cold start remain

In the other runs on 120 machines the largest bank got 700 to 1,000 refusals, none of them late. One of three runs with 13 validators under attack had 784, all in the first 400 ms of the load: the initial window lasts 270 ms at 8,100/s, and the gateways had stored only 262 transfers by then.
A larger window or grant [worsens the onset of an overload by many banks](fair-window.md), and a wait for the window would make that onset's refusals late. Neither was tried. See `known_issue_largest_bank_fills_its_initial_window_before_a_late_grant`.
