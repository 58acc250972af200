# One Byzantine gateway made a client blame an honest one, and upload its retries again

**Found by** a review of [the queue of retries](bug-false-used-ids-delay-new-transfers.md). It was not shown on real processes, because no strategy of the benchmark tells this lie.

**Cause.** An honest gateway lists a bundle's ids as used, and the client asks another for the receipts. If that answered `PartlyExecuted` without an entry, the client believed it, although neither claim has a proof. It counted a failure for the first gateway, and sent the bundle again.

**Fix.** Such an answer moves the bundle to the front of the queue, and another gateway is asked at once. The list counts as false only once two gateways dispute it.

**Cost.** A bundle that a primary falsely calls a retry waits one more round trip, unless a standby has disputed that already. Two Byzantine gateways can still cause the old effect together.

**Test.** `one_gateway_cannot_refute_a_list_of_used_ids_and_another_is_asked_at_once` fails if one denial suffices.
