# `timing set` reset the tick

**Found by** a model tester, as a lead.

**How it showed.** After `timing set --round-trip-ms 4 --tick-ms 40`, a later `timing set --round-trip-ms 5` set the tick to 25 ms. It also replaced a tick from the genesis.

**Cause.** The command filled the omitted value from the ceremony's default.

**Fix.** It takes the ledger's tick, or the genesis file's while the ledger has none. The operation still holds both values, and approvers see both. It cannot leave the tick open, because the ledger does not know the genesis timing.
The other commands that set something were read for the same mistake: each requires all of its values, or leaves omitted ones out of its operation.

**Test.** `timing_change_keeps_the_tick_that_it_does_not_give`, which fails with the earlier program.
