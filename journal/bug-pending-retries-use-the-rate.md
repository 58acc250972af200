# Retries of pending transfers use up the rate limit

**Found by** a review of the fix for [retries of settled transfers](bug-retries-delay-new-transfers.md), and then shown on real processes. A member with a limit of 300 transfers/s sent 150 a second,
and six callers sent each batch again while it was pending. New batches took up to 6.4 s, and up to 7.7 s with that fix, against 0.1 s without retries.

**Cause.** No gateway can tell such a retry from a new payment. Each copy entered a batch, counted toward the rate, and earned no credit.

**Fix.** The client holds a retry until its original has a result, and then sends it as an ordinary retry, which enters no batch. A close is never held, because it must overtake the original. The same batches now take 0.1 to 0.2 s.

**Cost.** One hash table entry for each pending transfer, and a round trip for the retry. Copies that go through two clients still count twice.

**Test.** `retry_of_a_pending_payment_enters_no_batch`.
