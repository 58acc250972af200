# A `submit` token cancels a queued payment by its location, and learns its `UETR`

**Found by** a model tester of [the scope for locations](bug-submit-token-lists-payments.md), which misses this case. It is also in 0.7.0.

**Steps.** Start a cluster of four, and member 0's connector with `--scoped-token-file submit=FILE`.

1. With the full token and `wait=false`, send member 1 a pacs.008 that exceeds the balance, with `SttlmPrty` and `RjctTm`. It is queued at a location `HEIGHT-POSITION`.
2. With the `submit` token, send a camt.056 from member 0 to member 1 whose `TxInf` has that location in `OrgnlClrSysRef`, and no other reference.

The payment is cancelled (DS02), and `AcctSvcrRef` has its transfer id, which is its `UETR`. It showed in two of two runs. A pacs.028 with only a location gets 403.

**Cause.** `selects_only_by_location` examined status requests and answers, but no notice's payments.

**Fix.** It examines those too, so every new notice that states only a location needs `read`. A notice whose id has a certified entry with the same content keeps its status.
An id that is merely in use does not suffice, because a conflicting camt.056 still reports each cancelled payment with its id.

**Test.** `a_submit_token_cancels_no_payment_by_its_location`.
