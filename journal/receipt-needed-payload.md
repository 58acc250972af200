# The connector's receipt route failed without the payload

**Found by** a model tester, with the reproduction script `receipt_route_needs_payload`. The route answered 503 although it had the entry.

**Cause.** The payload's read had the same timeout as the whole request and started later, so its fallback never ran.

**Fix.** Only the look-up can fail the request. The payload gets the remaining time, and the receipt then omits `payload_opening`.

**Test.** `one_validator_serves_its_reads_and_receipts_and_other_reads_are_unknown`. On 0.3.0 it fails at an earlier assertion, so only the script showed this failure. **Cost.** None.
