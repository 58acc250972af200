# A pause during a read of the clocks shortened later timeouts

**Found by** a model tester, on real processes whose clocks were all correct.

**How it showed.** A connector was paused for 3 s while it read the validators' clocks. The deadlines of the payments that it got in the next 0.5 s were 3.2 s early, so one with a `timeout_ms` of 2,000 was `expired` on arrival, which uses up its id.
After a cut-off of 2.5 s, deadlines were 2.3 to 4.2 s early for 2 s. Both showed in 4 of 4 attempts, and the control passed.

**Cause.** A reading lacks its answers' transit time, which includes the whole fault. One that is over 1 s from the local clock still served for 1 s, because the local clock may be the wrong one. The [early renewal](bug-slow-clock-reading-serves-too-long.md) does not shorten that.

**Fix.** A reading that disagrees with the local clock is discarded if the duration of its read can explain that, or exceeds 1 s. The next read always counts, so a link that stays slow still gets readings.
Adding the duration to the reading instead would let a slow answer move the time ahead.

**Test.** `reading_with_delayed_answers_is_discarded_once`. With the fix, no deadline was 0.1 s early after pauses of 0.5 and 3 s, or after the cut-off.

**Cost.** After such a fault, a payment that needs the network's time waits for a second read. A client whose clock agrees with the reading does nothing more. One with a wrong clock reads twice as often while each read takes over 1 s.

**What remains.** The second of two delayed reads in a row is too low by its delay.
