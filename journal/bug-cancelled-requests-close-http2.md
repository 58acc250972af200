# Cancelled requests closed their HTTP/2 connection

**Found by** a model tester.

**How it showed.** A connector was paused for 1.5 s, and its caller cancelled 50 requests after a timeout of 1 s. The connector sent GOAWAY `too_many_resets`, and the 100 other payments on that connection got no answer.

**Cause.** The connector allowed 2,048 concurrent streams, but kept h2's limit of 20 streams that are reset before they are accepted.

**Fix.** Both limits are 2,048, so a flood of resets holds no more streams than a flood of requests.

**Test.** `cancelled_http2_requests_leave_their_connection_open`.
