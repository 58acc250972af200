# A slow link made the connector close a large page

**Found by** a model tester.

**Symptom.** `curl` read a page of 1 MB over a link of 128 kbit/s without a pause, and got 540,672 bytes, in HTTP/1.1 and in HTTP/2.

**Cause.** The send buffer of 512 KiB hid the consumer's progress in two ways.

- Linux reports a socket as writable only once a third of the buffer is free. Below about 140 kbit/s that takes longer than the write timeout of 10 s.
- An HTTP/2 ping waits behind the whole buffer, and had to be answered in 10 s.

**Fix.** A blocked write is retried every second, and succeeds as soon as there is any room. A ping may take 5 minutes. In its place, an HTTP/2 connection with an event stream gets the
`TCP_USER_TIMEOUT` of `vanished-consumers.md`. Both pages now arrive in 72 s.

A smaller buffer and `TCP_NOTSENT_LOWAT` were rejected without a try: responses that now fit in the buffer would meet the closed windows of `slow-readers-reset.md` again.

**Tests.** `a_consumer_that_reads_slowly_without_a_pause_gets_a_large_page` and `http2_connection_outlasts_a_ping_that_is_answered_late`, which failed before.
`stream_of_a_consumer_that_has_vanished_is_closed` now covers HTTP/2 too.

**Cost.** A paused HTTP/2 consumer whose kernel still acknowledges keeps its event stream until a window is full, or for 5 minutes, in place of 20 s.
