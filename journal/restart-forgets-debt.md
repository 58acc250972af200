# A restarted gateway forgot a member's debt

**Found by** a model's review of the [fix for catch-ups](catch-up-charges-rate-limit.md).

**How it showed.** A member whose burst had put it ahead of its rate limit was admitted again by each gateway that restarted. A rolling restart cancelled the debt.

**Fix.** While a debt exceeds 2 s, the validator saves all such debts once a second in `rate_debts`, and a start restores what the downtime has not repaid. A debt waits until the replay has reached its limit, and a changed limit cancels it, as in a running gateway.
Deriving debts from the ledger was rejected, because it would read an unbounded number of blocks.

**Not covered.** A new disk has no debts, and a wall clock that jumps forward across the restart repays them.

**Test.** `member_that_is_ahead_of_its_limit_stays_refused_after_all_gateways_restart`, which fails with the earlier program.

**Cost.** One small synced write a second, off the frame thread, and only while a member is in debt.
