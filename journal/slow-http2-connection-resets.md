# Streams that shared a slow HTTP/2 connection were reset

**Found by** a model tester who attacked the fix of `unread-http2-responses.md`. That fix had caused it.

**Symptom.** Of 60 blocks that one connection read at 64 KB/s, about 47 were reset.

**Cause.** Each stream had to send a chunk in 10 s, also while it only waited for the connection's window.

**Fix.** The server library does not tell which window is closed. But on a slow connection other streams' chunks are accepted after long waits too, so each such chunk restarts the timeout, for up to 5 minutes.
A neighbor that is served at once does not, so a blocked stream beside healthy ones still ends after 10 s.

**Test.** `http2_streams_that_share_a_slow_connection_are_not_reset`, which failed before.
