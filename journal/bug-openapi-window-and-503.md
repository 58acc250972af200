# A generated Java client could not read an account with a monthly limit

**Found by** a model tester, who ran clients of OpenAPI Generator and `openapi-python-client` against every route, and validated each response against the document.

- After an outflow limit with a window of 31 days, Java's `getAccount` threw "Numeric value (2678400000) out of range of int" on every call. Only the bank's administrators can remove such a limit.
- Without a quorum, `/v1/answers` returned 503, which the document did not list, so `openapi-python-client` had no type for it. Transfers, batches, links and messages with legs can return it too.

**Cause.** `utoipa` declares a `u32` as `int32`. Of the API's `u32` fields, only `window_ms` may exceed 2^31 - 1. Each route listed its own 503, although any body is checked against a configuration that must be read first.

**Fix.** `window_ms` is `int64`, and 503 is a shared response of every route with a body. A client that is generated again has `Long` for that field. No request or response has changed.

**Test.** `the_document_has_the_statuses_of_an_outage_and_the_range_of_a_window`.
