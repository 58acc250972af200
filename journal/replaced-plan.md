# A replaced plan could still be reshared to

**Found by** an earlier model-made review, and reproduced by a model tester.

**How it showed.** One operator with the old proof could give shares of the key to the validators of a plan that the operators had replaced or cancelled.

**Cause.** A validator checked only that the ledger had held the plan at some height.

**Fix.** A validator keeps the [latest proof](moved-addresses.md) of its committee, from its ledger or from any request, and takes steps only for that proof's plan. It also erases its pending shares of any other.
Asking the ledger alone would fail after a crash, which returns to the checkpoint, and for a validator that has no ledger yet. A validator that has not learned of the replacement still deals, but a resharing needs q dealers.

**Test.** `replaced_plan_loses_its_shares_and_gets_no_new_ones_even_after_a_crash`.
