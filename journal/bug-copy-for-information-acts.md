# A pacs.002 or camt.056 with `CpyDplct` COPY took effect

**Found** by a model tester: the first accepted a payment, and the second cancelled one.

**Cause.** Only payments and liquidity transfers read that element.

**Fix.** Both get AG03 for COPY and CODU, which are for a third party. DUPL is the message itself, sent again, and an answer or a cancellation is idempotent.

**Test.** `an_answer_or_a_cancellation_request_for_information_has_no_effect`.
