# Block 1 could still be backdated

**Known since** the [first bound](clock-steps.md#a-backdated-first-block) was written. It was found in the simulator, and not reproduced on real processes.

**Cause.** Adoption ignored the bound, and needs only f + 1 votes: the Byzantine ones, and one validator with a slow clock.

**Fix.** Adoption applies the bound too, unless the block has f + k + 1 votes or the round is overdue. That many votes include one from an honest validator with a right clock, which began round 1 within 10 s of the timestamp.

**Safety and liveness.** The change only withholds a vote, and the safety argument holds for any choice of votes. A round 1 in which f + 1 validators have voted for such a block now splits. Its honest voters then also vote for the others' proposals,
as in any split round. An overdue round still waives the bound, but that takes 10 s in which q voters cannot agree.

**Test.** `backdated_first_block_is_adopted_only_with_more_votes_than_byzantine_and_impaired_ones`. Its predecessor asserted the adoption on f + 1 votes. 500 fresh simulator seeds from 1799444000000 pass.
