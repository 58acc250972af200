# A request for defunding used up the outflow limit

**Found by** three model testers and a review.

**Symptom.** While a request to defund more than the outflow limit waited for the operator, every payment got `limit_exceeded` for good. The same amount did not count once it had settled.

**Cause.** The limit added the whole reserved amount, which includes reservations to the operator.

**Fix.** From rule version 5 it subtracts those.

**Test.** The row `OpenDefundingAboveLimit` of `checks.rs` in `crates/ledger/tests`.
