# An answer through a second connector did not find its payment

**Found by** a model tester, in a record of clients' requests under faults.

**How it showed.** A creditor read a reservation from one connector's stream, and answered it at once through its other connector. `/v1/answers` returned `not_found` and sent nothing, so the payment expired.
With 20% loss between the validators, that happened to 5 of 778 acceptances, and 4 of 766 cancellations of queued payments got 404. Through the streaming connector, none of 944 did.

**Cause.** One validator can serve an entry before f + 2k + 1 others have its certificate, and those then report the id as absent. `find_payment` took that as final.
A pacs.002, a return and a notice repeated their look-up after 500 ms, which hid the same race unless the certificate was later than that.

**Fix.** `confirm_read` repeats a look-up that has missed the payment after a [strict poll](../docs/internals/client-protocol.md#freshness), which covers every certificate that anyone holds. It replaces the three delays, and `find_payment` uses it too.
With the same loss, none of 1,536 acceptances and 686 cancellations missed its payment.

**Cost.** None for a payment that is found. A request that names no payment takes one poll, which concurrent requests share, and one more look-up. A message no longer waits 500 ms for that.
In an outage, the poll can take 2 s.

**Test.** `a_process_with_stale_reads_answers_cancels_and_returns_a_payment` in `crates/payments/tests/payments/open_payments.rs`.
