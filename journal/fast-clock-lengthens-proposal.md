# An operator's fast clock lengthened a proposal's validity

**Found by** a model tester: with a clock 10 days ahead, `--valid-hours 24` gave 11 days.

**Cause.** An action's validity counted from the later of the local clock and the ledger time, like a transfer's.

**Fix.** It counts from the later of the ledger time and the validators' clocks, with or without a proposal file. The local clock only decides whether one validator's answer suffices.
A transfer's default lifetime still counts the local clock, as documented: a long-running client reads the validators' clocks once, and an early expiry uses up an id.

**Wrong guess.** The test first also proposed with three of six validators down, to show that the new read needs no quorum. The command's first read already fails there.

**Test.** `wrong_local_clock_does_not_change_the_validity_of_a_proposal`, which failed before. It replaces the expected failure, and the case in which a clock 400 days ahead was refused: that proposal is now valid for 24 hours.

**Cost.** One small read for each action.
