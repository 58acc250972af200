# A `submit` token cancelled by location after closing its notice's id

**Found by** a model tester of [the scope for notices](bug-submit-token-cancels-by-location.md), whose exemption for resent notices caused it.

**How it showed.** A token with only `submit` resolved the id of its future camt.056, which follows from the type, the receiver and `Assgnmt/Id`. That camt.056 then named a queued payment only by its location. It cancelled the payment, and the report had the payment's id. Without the close it got 403.

**Cause.** A notice was exempt from the scope `read` if its id had a matching entry. A close matches every transfer, so that a repeat learns that its id is closed.

**Fix.** A close does not count as the notice's entry.

**Test.** `a_submit_token_cancels_no_payment_by_its_location`.
