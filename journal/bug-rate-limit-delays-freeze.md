# A freeze waits behind a rate limit

**Found by** a model tester. At 200 transfers/s with batches of 10,000 pending, `pelham control freeze` applied after 33 to 60 s, while payments kept settling.

**Cause.** `BundleLoad::new` counted a control as a transfer, so gateways refused it for the whole debt of a burst, and so cancellations, closes and key rotations. Rejected payments could also use up the credit that a freeze needs.

**Fix.** A bundle has a `BundleClass`. No rate counts one with [priority](../docs/internals/admission.md#priority), and credit bounds it as it bounds junk. Operations weigh 256, so they only get one a second beyond the rate.
Both classes may overdraw the credit by 64, which is repaid, so a flood gets one more bundle at each gateway and no higher rate. The tester's freeze now applies after 0.3 s, with no payment in between. The client's part is in [the acceptance's entry](bug-rate-limit-delays-acceptance.md).

A thief of the key can still use up the credit and its reserve with junk of the same class. Only the operators' revocation stops that. `known_issue_junk_with_priority_uses_up_the_reserve_of_credit` shows it, and [no reserve can prevent it](freeze-behind-a-thiefs-junk.md).

**Tests.** `only_a_bundle_of_requests_that_answer_or_stop_payments_has_priority`, `debt_of_a_rate_limit_leaves_one_operation_a_second` and `payments_leave_a_reserve_of_credit_that_does_not_raise_the_rate_of_junk`.
