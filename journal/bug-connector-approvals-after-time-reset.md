# A time reset made the connector refuse valid approvals

**Found by** a model tester of [the fix that voids approvals](bug-approval-outlives-time-reset.md), which caused both cases.

**Symptom.** After a reset, a repeated `POST /v1/approvals` of funding that had settled got 400, and not its outcome. And a proposal that a connector made up to 5 s after a reset got 400 at the next operator.

**Cause.** The route checked the signatures and the expiry time before it considered the id's entry, so a change of the operator keys had the first effect too.
A connector signed under a configuration of up to 5 s ago, which lacked the height of the reset.

**Fix.** Before either refusal the route looks up the id, and reports its entry, as `pelham approve` does. Approvals are signed and checked under the configuration of a new poll. That costs one round trip for each approval.

**Test.** The end of `funding_and_answers_need_the_threshold_of_operators` in `crates/cli/tests/connector/scheme/funding.rs`.
