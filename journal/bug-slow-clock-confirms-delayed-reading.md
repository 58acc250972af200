# A slow local clock confirms a delayed reading

**Found by** a model tester, on real processes. It is open, and also shows without [the discarding of delayed readings](bug-pause-shortens-timeouts.md).

**How it showed.** A connector whose clock was 3 s slow was paused for 3 s while it read the validators' clocks. Deadlines were then 3.0 s early for all 4 s that were observed, and a payment with a `timeout_ms` of 2,000 was `expired` on arrival, in 4 of 4 attempts.
It passed without the pause, and with a clock that was correct or 20 s slow.

**Cause.** The reading is too low by the pause, and so agrees with the local clock. `handle_reading` checks the duration of a read only if they disagree. The reading also counts as confirmed, so it is renewed only after 15 s, and serves for up to 30 s.

**Fix.** None yet.

**Test.** `known_issue_slow_local_clock_confirms_a_delayed_reading`.
