# An acceptance waits behind a rate limit

**Found by** a model tester. While a batch waited for its rate limit, an acceptance through the same connector waited too, and its payment expired after 20 s. From another process it took 0.2 s.

**Cause.** Gateways exempt only a bundle of answers, but the client put an answer into the window, the memory, the bundles and the queue of its payments. A refusal of payments also paused the gateway for it.
Reading found two more waits: a standby did not ask for any bundle of a member in debt, and the timers of copies followed a median latency that included the wait for the rate limit.

**Fix.** Requests with [priority](../docs/internals/admission.md#priority) have their own window, bundles, pause and median latency, and `Await` says that a bundle has priority. The tester's acceptance now settles after 0.1 s.

| option | verdict |
| --- | --- |
| own bundles always | chosen: one rule. With two phases on 120 machines under attack, one run each: 19,247 bundles against 13,200, 2% more CPU time in the validators, and a final p99 of 3.2 s against 5.1 |
| own bundles only while payments are refused | not built: an answer in a bundle that was signed just before the debt still waits for all of it |
| a second router with its own connections | not built: it doubles the subscriptions, and each carries the configuration |

**Tests.** `requests_with_priority_precede_payments_in_bundles_of_their_own`, `freeze_passes_payments_that_fill_the_window_or_the_memory`, `only_its_own_refusal_pauses_a_gateway_for_a_bundle_with_priority` and `standby_asks_a_member_without_credit_only_for_a_bundle_with_priority`.
