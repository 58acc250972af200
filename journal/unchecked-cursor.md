# A cursor was accepted unchecked after an outage

**Found by** two model testers, with the reproduction scripts `unchecked_cursor_skips_transfers` and `unchecked_cursor_after_outage`. A stream that opened in an outage with a cursor beyond the ledger skipped every transfer below it.

**Cause.** `/v1/stream` and `watch` dropped the check after one failed read.

**Fix.** Both repeat the check, and read nothing before it has passed. `watch` then exits with 2. The event stream has already answered 200, so it ends with a comment, and the reconnection gets 400.

**Test.** `a_cursor_beyond_the_ledger_is_refused_after_an_outage`.

**Cost.** None. A cursor that the ledger passes before any check can succeed is still accepted, because it is then a position of the ledger.
