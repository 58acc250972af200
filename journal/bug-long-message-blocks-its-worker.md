# A message of up to 1 MiB blocked its worker's freezes and answers

**Found by** a review of [the connector's backlog](bug-connector-backlog.md), which caused it. On real processes, `/healthz` waited 69 ms for an ordinary pacs.008 of 1 MB, and 214 ms for one with many namespaces. Before the backlog it waited 18 and 6 ms.

**Cause.** The backlog raised the limit for parsing on the worker from 64 KiB to 1 MiB, so that it would count that time. The limit suits JSON, but XML is up to 20 times slower.

**Fix.** XML over 64 KiB is parsed on another thread again. Up to 1 MiB it keeps its permit of the backlog meanwhile, so later payments wait for it and sockets do not. Without that, an overload would parse hundreds of messages side by side.

The waits are then 19 and 8 ms. An overload by messages of 100 transactions settled 12,900/s on 9.7 CPU seconds, against 7,400/s on 6.1, in one run each on a busy machine. The p99 was 0.8 s against 1.2 s.

**Test.** `other_tasks_run_while_a_long_message_is_parsed`.
