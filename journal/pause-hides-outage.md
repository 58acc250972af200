# A pause during an outage made a round overdue

**Found by** a model tester, with the reproduction script `pause_hides_outage`, in 3 of 52 outages.

**How it showed.** Three of six machines had booted a day ahead. The other three were paused during a mesh outage of 12 s, and ledger time moved for good.

**Cause.** Only a step can [notice an outage](delays-mislead-the-clock-guard.md#an-outage-made-a-round-overdue), and a paused validator takes none. Its first step afterwards had already heard its peers.

**Fix.** A running validator takes a step in every flush interval. A step that is over 2 s later also starts the 10 s again. That only withholds a vote.

**Tests.** `pause_does_not_make_a_round_overdue` failed before. Three tests had passed their 10 s in one step, which is now a pause. They take a step every 100 ms instead, with the same limits, and check the votes of every step. A second model reviewer found them as strict.

**Cost.** A validator that is paused for over 2 s in every 10 s never waives the clock check, so a round that needs its waiver lasts until the pauses end. `known_issue_repeated_pauses_keep_a_round_from_becoming_overdue` shows it.
