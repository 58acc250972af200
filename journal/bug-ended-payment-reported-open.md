# A payment that had ended was reported as open

**Found** in a review, and by model testers: with a connector that was cut off, with SIGINT, with a batch of 600, and with a message of 70,000 transactions.

**Cause.** A wait that failed returned the first entry. A first fix looked the completion up before the wait, which left an answer as old as the timeout. A batch also waited for 512 payments at a time, so the others were first read after the deadline.

**Fix.** All current results are read before any wait. When a wait ends, a new look-up must show the payment open, or the result is `unknown`. In an outage that adds up to 5 s to `--timeout`. I rejected ending the wait early, because a short timeout would leave that read too little time.

**Tests.** `a_wait_that_fails_never_reports_an_ended_payment_as_open` and `an_open_payment_is_reported_as_open_only_while_a_read_shows_it`.
