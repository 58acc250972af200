# The spelling check timed out on a slow link while answers arrived

**Found** by a model tester: 2,000 rows ended with exit code 3 and nothing sent, at 1 Mbit/s with ids such as `PAY-EUR-1`, and at 4 Mbit/s with numbers. Release 0.4.0 fails with numbers at 2 Mbit/s.

**Cause.** The look-ups of 2,048 rows shared the link, and all had to end within one timeout. Two fixes had added look-ups.

**Fix.** The rows are checked in batches, each with its own timeout. `LookupWindow` starts with 512 look-ups, and sizes a batch to take one second, or three times as long as a minimal one.
A larger batch that fails is repeated from the minimal size. The look-ups of [mixed letter cases and date notations](spellings-without-a-guard.md) are reverted.

**Test.** `a_spelling_check_that_takes_longer_than_the_timeout_reaches_the_last_row`.

**Cost.** A large file needs a few more round trips. An outage that starts during the check is reported after two timeouts.

**Rejected.** Restarting the timeout at each answer would keep 16,384 look-ups in flight. On a slow link they exceed the client's read timeout, and are sent again.
