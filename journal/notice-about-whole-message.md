# A notice that 0.2.0 had delivered got FF01

**Found** during development, as a known issue. Release 0.2.0 delivered a camt.056 without `TxInf`, and later ones refused its repeat.

**Cause.** The parser refused it, so the ledger was never asked.

**Fix.** The parser keeps that rejection as a value. Such a notice is never sent, but gets ACTC if its id has an entry with the same content.

**Test.** `a_delivered_notice_about_a_whole_message_keeps_its_status` was the expected failure.

**Cost.** Such a notice is PDNG while the ledger cannot be read.

## A related lead that is no bug

A model tester once saw HTTP 400 for a notice during a revocation. A notice to a member without a key gets AC06, and every rejected notice is rejected as a whole, with 400.
Its id stays unused, which `a_notice_that_a_revocation_stops_is_delivered_after_the_replacement` shows. Only the manual lacked that rule. The tester kept no response, so another cause is not excluded.
