# A `submit` token cancels a queued payment by its location, and learns its `UETR`

**Found by** a model tester of [the scope for locations](bug-submit-token-lists-payments.md), which misses this case. It is also in 0.7.0, and is open.

**Steps.** Start a cluster of four, and member 0's connector with `--scoped-token-file submit=FILE`.

1. With the full token and `wait=false`, send member 1 a pacs.008 that exceeds the balance, with `SttlmPrty` and `RjctTm`. It is queued at a location `HEIGHT-POSITION`.
2. With the `submit` token, send a camt.056 from member 0 to member 1 whose `TxInf` has that location in `OrgnlClrSysRef`, and no other reference.

The payment is cancelled (DS02), and `AcctSvcrRef` has its transfer id, which is its `UETR`. It showed in two of two runs. A pacs.028 with only a location gets 403.

**Cause.** `selects_only_by_location` examines status requests and answers, but no notice's payments.

**Proposed fix.** Examine those too. A delivered notice that is resent with such a token should keep its status.

**Test.** None yet.
