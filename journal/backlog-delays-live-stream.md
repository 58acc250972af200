# A backlog delayed the same client's live stream

**Found by** a model tester who attacked the fix of `backlog-reads.md`, which had made it worse.

**Symptom.** While two consumers of a connector read old payloads over 50 Mbit/s, its live stream was 4 to 7.6 s behind.

**Cause.** The oldest read got the whole window, and each old stream had up to 24 MiB of earlier reads. Any read of over 16 payloads waited behind them.

**Fix.** Each stream and each other read has a queue, and the queues take turns. Preferring recent heights was rejected, because a statement would still wait, and on an idle ledger a backlog is recent too.

**Test.** `small_read_overtakes_a_backlog_of_the_same_client`, which failed before. The tester's reproduction script is `old_stream_delays_live_stream`.
