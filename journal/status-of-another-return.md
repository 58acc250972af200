# A pacs.028 got the outcome of another return

**Found** by a model tester, with the reproduction script `return_status_of_another_return`. Two returns of one payment shared a `MsgId`.

**Cause.** An `OrgnlInstrId` that was not the return's `RtrId` was taken for the payment's `InstrId`, and ignored if the payment had none. The first match was the answer.

**Fix.** That element must be the `RtrId` or a known `InstrId`. Several matches give PDNG.

**Test.** `a_status_request_never_gets_the_outcome_of_another_return` failed before the fix.
