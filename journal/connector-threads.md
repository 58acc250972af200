# The connector's threads

[A later entry](bug-connector-backlog.md) supersedes its rule for a lack of CPU time.

It supersedes the result of [the CPU time of a pacs.008](connector-cpu.md), and the rule for a lack of CPU time in [the connector under overload](connector-overload.md).

**Problem.** On 120 machines of 4 cores under attack, the largest bank's pacs.008 had a p99 of 9 to 15 s at 8,100 a second, although its bundles took 1.6 s. Its machine was 92% busy, with much of that in page faults for pending requests.

## CPU time

Profiles of `run --validators 6 --single-debtor --interface iso20022 --client-threads 4`, in us for a payment of 2 KB, without LTO, on hyperthreads of a busy machine. Runs differ by a fifth.

| part | before | after | change |
| --- | --- | --- | --- |
| parsing and checks | 42 | 26 | [a scanner](connector-xml.md) |
| waiting for the result | 24 | 13 | a single payment has none of the state of several; timers, reads and rare branches are allocated when needed |
| router and middleware | 18 | 5 | `POST /v1/iso20022` bypasses the router |
| HTTP/2 and the kernel | 29 | 18 | one write for all responses of a turn |
| the pacs.002 | 6 | 3.5 | |
| scheduler | 12 | 5 | a connection and its requests share one thread |
| the benchmark's callers | 57 | 25 | the same, and `h2` without `hyper` |

The client adds 15 to 20 us. A stream takes 28 to 30 us a payment, with the [check of its payload](checked-payloads.md).

**What failed.** A write buffer alone saved nothing: the scheduler runs a woken task next, so the connection ran after each response. It now yields first, and its writes fell from 9 us to 1.4.

## Three collapses that were not CPU time

| symptom | cause | change |
| --- | --- | --- |
| 14,000/s settled of 40,000, with idle cores | a payment that passed the admission waited for the client's window. Waiters take turns, one wake-up each, and all later payments queued behind them | a single payment is refused instead. An answer passes the waiters, and if it must wait, new payments are refused |
| at 30,000 two-phase payments a second, 40% were unfinished | a stream kept 5,400 open payments. Beyond that each completion cost a look-up and a payload read, so answers were later and more payments open | it keeps 32,000. All finish, with a final p50 of 476 ms |
| 429s at half of the capacity | two busy connections on one thread | a request goes to an idle thread if its own has 5 ms of backlog |

**Wrong guess.** The second was first blamed on streams that wait behind a thread's requests. Threads of their own did not help by themselves, and were kept untested.

## A lack of CPU time

A thread's expected wait is its queue's length times the mean interval between two starts. Beyond 12 ms, once the thread has not been idle for 250 ms, a request is refused within its connection's task.
That takes 15 us, of which 10 are HTTP/2, against 75 for a payment. So no rule both refuses all of a double load and keeps 90% of the rate.

| refusals for each payment | settled share of the capacity | refused at once up to |
| --- | --- | --- |
| 0.5, as before | 91% | 1.4 times the capacity |
| 2 (chosen) | at least 71% | 2.1 times |

These two rows are computed. The choice follows from what waiting costs: an excess that waits makes every payment late, and must drain after the surge.

Measured with two threads and `--shed`, at 15,000/s, then 3 s at 55,000/s, then 15,000/s. The capacity was about 26,000/s. Two alternating runs each, on a busy machine:

| queue limit | settled a second in the surge, after its first 0.5 s | refusals over 100 ms | p99 in the first 0.5 s after it |
| --- | --- | --- | --- |
| 25 ms | 16,400 to 25,900; 18,400 | 27%; 73% | 138; 368 ms |
| 12 ms (chosen) | 17,000 to 23,800; 18,600 to 22,100 | 9%; 12% | 217; 93 ms |

Results are taken before new requests. Otherwise they waited 260 ms behind them, and the surge settled 17,500/s in place of 23,600.

## On a quiet machine

32 cores of an AMD EPYC, the release profile, three alternating runs of 2c932397 and 05b88db9. Other changes lie between them.

| case | before | after |
| --- | --- | --- |
| 16 validators, `--link-delay-ms 50`, one debtor at 40,000/s for 9 s: cores of `connector` and `clients` | 4.67; 4.60; 4.62 | 3.07; 2.85; 2.92 |
| cores of the callers | 2.1; 2.1; 2.0 | 0.7; 0.7; 0.7 |
| p99 of the admitted, ms | 3,260; 3,916; 2,392 | 786; 717; 729 |
| p99 from the scheduled time, ms | 4,997; 5,644; 3,924 | 5,612; 5,657; 5,583 |
| 13 validators, 12 debtors pay one creditor 100,000/s for 4 s: payloads of 400,000 streamed by 2 s after the end | 5,318; 4,674; 6,596 | 362,904; 400,000; 400,000 |
| their p99, ms | over 5,900 | 3,228; 2,359; 2,703 |

The p99 from the scheduled time did not improve. It is that of payments refused in the first second, probably while the client's window grows, whose `Retry-After` is long.
**The stream's goal of 100,000/s is missed:** its payloads were 1.5 to 2 s behind their receipts, on 1.5 cores. What limits it is not known.
