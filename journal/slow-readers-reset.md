# Slow readers of a page were reset

**Found by** a model tester who attacked the fix of `vanished-consumers.md`. That fix had caused it.

**Symptom.** A caller that read 200 KB at 12 KB/s or less got `ECONNRESET`, on every attempt.

**Cause.** `TCP_USER_TIMEOUT` also limits the time with a closed window, and a receiver's kernel reopens that only when much of its buffer has been read.

**Fix.** Only event streams have the timeout. They resume from a cursor, and they hold a permit while their bytes are in the socket's buffer.

**Test.** `response_that_fits_in_the_socket_buffer_outlasts_a_closed_window`, which failed before.
