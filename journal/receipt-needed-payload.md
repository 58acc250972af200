# The connector's receipt route failed without the payload

**Found by** a model tester, with the reproduction script `receipt_route_needs_payload`. The route answered 503 although it had the entry.

**Cause.** The payload's read had the same timeout as the whole request and started later, so its fallback never ran.

**Fix.** Only the look-up can fail the request. The payload gets the remaining time, and the receipt then omits `payload_opening`.

**Test.** `one_validator_serves_its_reads_and_receipts_and_other_reads_are_unknown`. The script needs `index:1` for its debtor, because a bare number now needs a recent configuration. **Cost.** None.
