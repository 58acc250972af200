# A cut-off minority denied a settled transfer

**Found by** a model tester, with the reproduction script `partitioned_minority_denies_settled_transfer`. Two of five validators lost their mesh, which is one more than k. The other three settled, and some look-ups and balances were stale.

**Cause.** An absence and the newest height needed f + k + 1 claims. For n = 5, 8 or 11 the validators outside a quorum are that many.

**Fix.** They need n - q + 1 claims where that is more, so one is always from the quorum that is certifying. q validators still always decide. Refusing reads once a validator's last certificate is old was
rejected: it would end every read in an outage.

**Test.** `validators_outside_a_quorum_never_decide_an_absence`.

**Cost.** One more answer for those sizes, and none for n = 6 or 120. In a halted ledger, an id whose certificate only an unreachable validator has is still absent up to the stated height, which is not final.
