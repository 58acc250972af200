# A damaged log segment discards the ledger in an upgrade from 0.1.0 (open)

**Found by** a model tester, who checked [an undone fix](failed-start-forgot-moved-damage.md). With one flipped byte in a log segment that moves to the archive, the first start exits with 1, and the next rebuilds the ledger from height 0.
That happened in 15 of 16 upgrades, and in 20 of 20 with 0.5.0. An earlier tester's 1 of 4 for 0.5.0 had suggested a regression.

**Cause.** `read_state` rebuilds a store of 0.1.0 for any reported file, and the exit precedes the first upgraded checkpoint. The read that causes the exit was not identified.

No fix was attempted, and no test shows it.
