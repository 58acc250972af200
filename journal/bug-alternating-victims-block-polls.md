# Alternating victims block the polls of a small network

**Found by** a model tester, on real processes. It is open, and 0.7.0 has it too.

**How it showed.** Six validators ran with 30 ms round trips, and f = 1 of them was stopped. The one permitted cut-off alternated between two others every 40, 100 or 150 ms, and dropped only what they received from peers.
Within about 10 s, `pelham balance` and `pelham transfer` exited 3, and an idle connector answered 504. That lasted until 3 to 10 s after the attack. Busy connectors settled as usual, and no answer was wrong.

A fixed victim passed. So did 13 validators with 3 stopped and 5 victims in turn. With six validators, three or more victims in turn kept executing.

**Cause.** A validator that is reachable only for moments fetches no batch while certificates arrive (`select_fetch_peers`). Cut off for half of the time each, both victims count as such, and stop executing.
Over 24 blocks behind, they are `catching_up` and refuse clients. A [poll](../docs/internals/client-protocol.md#freshness) needs f + 2k + 1 = 4 answers, and only 3 validators serve. A busy connector [needs no poll](connector-freshness.md).

By calculation, 2k such victims block polls only if n < 2f + 4k + 1. With 120 validators it would take 34 victims, each cut off for 29% of the time, which is untested.

**Fix.** None yet.

**Test.** `known_issue_alternating_victims_stop_executing` shows the victims' lag in the simulator, whose clients do not poll.
