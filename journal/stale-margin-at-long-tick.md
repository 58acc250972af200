# A long tick made `disk_loss_margin` stale

**Found by** a model tester. At a tick of 1,000 ms with 6 validators, the margin was stale for over 10 s. With 120 it could be 8 minutes old, and the manual says 12 s.

**Cause.** One peer was polled every 4 ticks.

**Fix.** One is polled every 100 ms, which is 4 ticks of 25 ms, and each at most once a second.

**Test.** `long_tick_does_not_delay_the_polls_of_the_margin`, which fails without the fix.

**Cost.** Up to 10 polls a second at any tick. A peer that is silent without closing its connection still shows only after the request timeout, which depends on the timing.
