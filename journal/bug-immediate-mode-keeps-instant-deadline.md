# `mode=immediate` kept the time limit of an instant payment

**Found by** a model tester.

**Symptom.** An INST message whose `AccptncDtTm` was a minute old got TM01 with `?mode=immediate`, which promises the behavior of 0.6.0. That release settled it.

**Cause.** The parser merged the 20 s for the creditor's answer into the message's deadlines, before the request's mode was known.

**Fix.** That limit is kept apart, and `PreparedMessage::select_mode` removes it for the other modes. The message's own deadlines stay.
A resolution states no mode, so it ignores the limit too and closes the id. Its TM01 would have used no id, while an immediate copy could still settle.

**Test.** `the_time_limit_of_an_instant_payment_applies_only_in_two_phases` in `crates/payments/tests`.
