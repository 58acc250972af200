# A camt.056 got HTTP 400 after it had cancelled a payment

**Found** by two model testers, with a reused `Assgnmt/Id`.

**Cause.** The payments were cancelled first, and the notice's rejection then replaced their statuses.

**Fix.** The notice's id is looked up before any cancellation. A rejection that cannot be foreseen, as for a revoked key, is one more status beside the cancellations.

**Test.** `a_cancellation_request_is_rejected_as_a_whole_only_if_it_has_cancelled_nothing`.
