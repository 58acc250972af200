# `submit` waited one timeout for each open row

**Found** by two model testers: 30 s for 15 rows at `--timeout 2`.

**Cause.** Each result restarted the file's timeout, also one that the timeout had produced.

**Fix.** The wait for a row's end has the deadline of the chunk in which it was sent.

**Test.** `an_open_payment_is_reported_as_open_only_while_a_read_shows_it`.
