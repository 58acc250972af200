# The connector under overload

[The connector's threads](connector-threads.md) supersede its rule for a lack of CPU time. It supersedes the connector's part of [the first entry on overload](overload.md).

**Problem.** The connector refused only at 60,000 pending transfers, or once any request had waited 2 s, and only after it had parsed the request.
On 120 machines under attack, the largest bank settled 20,000 of its 81,000 pacs.008, and 185,000 of its 205,000 refusals took over 100 ms. The other 119 banks kept up.

**Wrong guesses.** Charging keys as payments, and [the polls](connector-freshness.md), were both real costs, but the collapse outlasted their fixes.
The same signature appears on one machine if that bank's connector and load generator share one core, and not on two or four. They need about 1.9 cores, beside a validator's 0.6 and a network tunnel that no counter showed.
So the cause is probably a lack of CPU time on that machine. That is inferred: its idle time was not recorded.

## If the network is the limit

The client's window decides, before the body is read and again before it is parsed. The rest of a refused body is read in the background.
A batch has one transfer at a time waiting for the window, so single payments pass it, and a further batch is refused while one waits. Controls, funding and answers in JSON are never refused for the window.
The old flag remains only for a missing configuration or migration, which the window cannot see.

With a capacity of about 5,000/s (`--validators 6 --single-debtor --shed --tick-ms 100 --max-batch-weight 600`), one run each on a busy machine:

| offered | settled in the worst 5 s | p99 of the admitted | refusals over 100 ms |
| --- | --- | --- | --- |
| 10,000/s | 4,040/s, with the start | 1.6 s | 0 of 34,845 |
| 50,000/s | 4,300/s, with the start | **3.4 s** | 2,840 of 308,537 |

## If the connector's CPU time is the limit

A refusal over HTTP/2 takes about 30 us, a quarter of a payment, and as much again at its caller. So no rule can both refuse the whole excess and keep the settled rate.
One run each on a busy machine. The first column has a capacity of about 28,000/s on 4 threads. The second is 8,100/s under attack, with the generator and the connector on one core.

| rule | at 55,000 to 60,000/s; at 120,000/s | one core |
| --- | --- | --- |
| only the window | 13,900/s at 70,000/s | |
| refuse the whole backlog | 13,900 to 16,700/s | |
| refuse three in four, and then stop reading sockets | 19,000; 14,800/s | 1,740/s |
| the same by a delay of 30 ms, with the client on other threads and a growing `Retry-After` | | 1,970/s, and refusals on two cores that had sufficed |
| stop reading at 60 ms, and refuse one in three after 2 s (chosen) | 30,300/s, but on 4.8 cores | 3,080/s |

The last three changes were not measured apart. The client has its own threads because a backlog delayed its receipts, so that its window shrank and refused still more.
`Retry-After` grows with the share of refusals, because refused callers return.

**Cost.** Beyond about 1.3 times the connector's capacity, the excess waits at its callers instead of being refused within 100 ms. The remedy is [several connectors](stream-partitions.md).
On two cores, which barely suffice for that load, two of three runs with the client on other threads fell behind, and none of four before. The machine's other load varied, so that is unresolved.
