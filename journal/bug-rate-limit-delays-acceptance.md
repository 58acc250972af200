# An acceptance waits behind a rate limit

**Found by** a model tester. While a batch waited for its rate limit, an acceptance through the same connector waited too, and its payment expired after 20 s. From another process it took 0.2 s.

**Cause.** Gateways exempt only a bundle of answers, but the client puts an answer into the window, the bundles and the queue of its payments.

**Status: open.** No fix has been attempted, for lack of time. The proposal is to give answers their own bundles, outside the window and ahead of refused bundles.

**Test.** `known_issue_an_acceptance_waits_for_the_rate_limit_of_its_bundle` shows the shared bundle, but not the window or the queue.
