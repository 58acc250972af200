# One halt confirmed fast clocks

**Found by** a model tester, on real processes. [The confirmation by peers](bug-reboots-make-ledger-time-lag.md) caused it.

**How it showed.** Six validators rebooted one by one with clocks that were 12 s fast, and were held back. After all links were cut for 15 s, ledger time was 10 s ahead, so payments expired early. Without the halt it was not ahead.

**Cause.** A peer's reading may trail by a round, and the time since its previous reading counted as that round. After a halt that time is long, although the reading is new.

**Fix.** The round is the shorter of the last two intervals.

**Test.** `readings_after_a_halt_confirm_no_fast_clock` failed before.

**Cost.** In slow rounds a correct clock is confirmed one round later. Two rounds in a row of over 5 s still confirm a clock that is fast by the shorter one, up to 20 s.
`known_issue_two_slow_rounds_in_a_row_confirm_a_fast_clock` shows that.
