# The receipt from `resolve` did not prove its payload

**Found by** a model tester, with the reproduction script `resolve_receipt_lacks_opening`. `pelham verify --payload` called a true receipt invalid.

**Cause.** Only look-ups read the payload for `payload_opening`. `resolve` and its route wrote the bare entry's receipt.

**Fix.** All four use `Client::add_opening`, and omit the opening only if that read fails.

**Test.** `the_receipt_of_a_resolved_payment_proves_its_payload`. **Cost.** One read of the payload when a receipt is requested.
