# A full response quota closed the wrong connection

**Found by** a model tester, by reading. It was not reproduced on real processes.

**Symptom and cause.** A member's unread responses share 16 MiB. The gateway closed the connection whose message exceeded that, so one stalled process of a bank could disconnect its healthy ones for 10 s.

**Fix.** The gateway counts each connection's backlog, and closes the largest.

**Test.** `overflow_closes_only_the_connection_with_the_largest_backlog`, which failed when the writing connection was closed instead.
