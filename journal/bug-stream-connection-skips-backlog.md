# Payments beside an event stream were never refused for a lack of CPU time

**Found by** a model tester, in [the connector's backlog](bug-connector-backlog.md), which caused it. Eight HTTP/2 connections with an event stream each overloaded a connector on one core. None of their payments got 429, and the median was 2.6 s. Without the streams it was 0.4 s.

**Cause.** All later requests of such a connection ran on the streams' threads, which have no backlog.

**Fix.** Only the connection and its stream move there. Other requests run on the workers.

At 9,000 payments a second the p99 fell from 3.6 s to 0.6 s, in one run each on a busy machine. Beyond 2.5 times the capacity the excess waits at its callers, as without a stream.

**What is left.** An HTTP/1.1 connection whose request for a stream was refused stays on those threads, with one request at a time.

**Test.** `a_request_beside_an_event_stream_has_a_backlog`.
