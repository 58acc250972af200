# Payloads of 64 KiB stalled on a link of 128 kbit/s

**Found by** a model tester who attacked the fix of `backlog-reads.md`.

**Symptom.** Eight such payloads took 97 s at 256 kbit/s, where 16 s would do, and did not arrive in 197 s at 128 kbit/s.

**Cause.** The first window requests all of them, and one payload cannot be split. Its hedges, and its retry after the read timeout, then competed with responses that were still arriving.

**Fix.** After a stall, and while any response is arriving, requests are *paced*: one for each delivery, and one more at intervals that double from 1 s to 60 s. One timely delivery ends that.
A paced read outlasts the read timeout, up to 30 times. A small read whose copies fill the link continues as a large one. Progress counts the socket's bytes, because one TLS record can take longer than a connection's idle timeout.

**Result.** `pelham watch` behind a token bucket, one run each: 41 s at 256 kbit/s, and 82 s at 128 kbit/s. That is 2.5 times the link's own time.

**Tests.** `large_payloads_cross_a_link_of_128_kilobits_with_few_copies` and `a_small_read_crosses_a_link_that_its_copies_fill` fail without the fix. The first replaces an expected failure with 40 kbit/s and a timeout of 30 s, which
now passes too, but takes 264 s.

**What failed.** Both tests first allowed no retry. A read can still time out once, if no response has begun to arrive because handshakes wait behind the copies. So they retry, as a stream does.

**Cost.** A replica that trickles looks like a slow link. After a second without any delivery, each further silent replica in a row then doubles the wait, and a read that no replica can answer fails after 300 s in place of 10 s.

**The connector's payload route** still failed, which a model tester showed (`payload_route_starves_on_slow_link`): the route's own timeout cancelled the paced read. It now covers only the look-up.
`a_payload_that_takes_longer_than_the_read_timeout_arrives` failed before.
