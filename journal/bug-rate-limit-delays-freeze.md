# A freeze waits behind a rate limit

**Found by** a model tester. At 200 transfers/s with batches of 10,000 pending, `pelham control freeze` applied after 33 to 60 s, while payments kept settling.

**Cause.** `BundleLoad::new` counts a control as a transfer, so gateways refuse it for the whole debt of a burst. By the code, so are cancellations, closes and key rotations.

**Status: open.** No fix has been attempted, for lack of time. The proposal is to admit a bundle of only those beyond the rate, within the credit, and to send it outside the window of the client.

**Test.** `known_issue_a_freeze_waits_for_the_debt_of_a_rate_limit`.
