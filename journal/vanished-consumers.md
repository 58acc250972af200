# Consumers that had vanished kept their streams

**Found by** a model tester, by dropping the packets of 64 consumers of a slow stream.

**Symptom.** Every new stream got 429, for as long as TCP retransmitted: about 15 minutes.

**Cause.** The write timeout starts when the send buffer is full, which takes minutes at one transfer a second.

**Fix.** `TCP_USER_TIMEOUT` of 10 s on the HTTP/1.1 connection of an event stream. A stream writes a cursor at least once a minute, so a silent peer is always noticed. HTTP/2 has pings.
At first every connection had it: see `slow-readers-reset.md`.

**Test.** `stream_is_closed_once_its_packets_are_dropped_by_root`, which drops packets with a socket filter. I assumed that this needs no root, but Linux 7.3 refused it, so `.ci/run` runs it as root. It failed before. The tester's reproduction script is `stalled_consumers_hold_streams`.

**Cost.** A consumer whose path is down or whose window is closed for 10 s has to reconnect.
