# A slow local clock confirms a delayed reading

**Found by** a model tester, on real processes. It also shows without [the discarding of delayed readings](bug-pause-shortens-timeouts.md).

**How it showed.** A connector whose clock was 3 s slow was paused for 3 s while it read the validators' clocks. Deadlines were then 3.0 s early for all 4 s that were observed, and a payment with a `timeout_ms` of 2,000 was `expired` on arrival, in 4 of 4 attempts.
It passed without the pause, and with a clock that was correct or 20 s slow.

**Cause.** The reading is too low by the pause, and so agrees with the local clock. `handle_reading` checked the duration of a read only if they disagreed. The reading also counted as confirmed, so it was renewed only after 15 s, and served for up to 30 s.

**Fix.** A read of over 1 s is discarded once, whatever the local clock says. That costs one more read after a slow one. A row of `reading_with_delayed_answers_is_discarded_once` had required the opposite, and now tests both sides of the limit.

**Still open.** A clock that is slow by up to 1 s confirms a delay of that length. A lower limit would repeat most reads under attack, where a poll waits for silenced validators.

**Test.** `slow_local_clock_confirms_no_long_read`, and `known_issue_slow_local_clock_confirms_a_delay_of_up_to_a_second`.
