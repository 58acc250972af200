# A booked camt.050 got RJCT when it was sent again

**Found** by a model tester, who resent it with `CpyDplct` DUPL.

**Cause.** The parser refused a copy and a future date, so the ledger was never asked.

**Fix.** The prepared message keeps the rejection, and reports it only if the id has no matching entry and ledger time confirms it. A repeat says so in `Desc`.

**Test.** `a_copy_of_a_liquidity_transfer_never_books_but_gets_its_originals_outcome`.
