# Under a fast rotation, late first votes depend on tags

**Found by** the attack search (`attack-search.md`): other tags changed a round's first votes in 2 of 32 simulated rounds, and nobody had traced why.

**Method.** n = 24, f = 6 silent, k = 2 cut off in a rotation of 15 ms. Each of 10 rounds of 6 seeds ran again with other tags, and the first differing
proposal or first vote was printed. 4 of 60 rounds differed, each after 15 or 16 identical first votes. A temporary log line then showed why each voter voted.

**Cause.** The votes that move belong to validators that were cut off during the collection, and they are adoptions. An adoption needs f + k + 1 votes for *one* block.
If the lowest tag belongs to a proposer whose send was cut short, the first votes split, and the straggler collects that count later, or ends its own collection first.
So the time of its vote tells whether the round was split, which hints that the winner was a recent victim. Not every differing round was
seen to split: a straggler may also lack the winner's batch digests, and then needs more votes. The two cases were not counted.

**A wrong guess.** I expected the cause to be that a proposer always has its own proposal, while others wait for a relay. With early adoptions restricted to relayed
copies, the same four rounds differed at the same microseconds. That patch was dropped.

**Not fixed.** The time of an adoption cannot be independent of the votes that it adopts. Without early adoptions, a validator that has missed the proposals never votes,
and under full attack every honest one is needed. The hint comes after f + k + 1 validators have voted and relayed their blocks, when a proposer has no job
left, and the next round's tags are independent. So the promise of a hidden proposer holds in these runs, but the stricter invariant 1 does not. The statistical result of one real run (p = 0.009) was not
examined again.

**Limits of this result**, from a model tester's review, which found no counterexample. The f + k + 1 votes may be split or Byzantine, so they do not prove that the winner's block was
relayed. The test has only silent Byzantine validators. A late validator's held proposal can move too, because its hold ends later once it has voted.

**Tests.** `tags_change_nothing_under_a_fast_rotation_before_an_adoption_is_possible` holds the bound.
`known_issue_tags_change_late_first_votes_under_a_fast_rotation` shows the rest.

**Review.** A second model reviewer agrees with the cause and with the bound that the test holds, but **this is no proof that no fix exists**. An observer sees only times, sizes and destinations, so packets of a constant rate and size on every link would hide an adoption.
One dummy vote at a fixed time would not, because the real one still follows. That padding was not built or measured. A later run of 120 s with 120 validators, by a model tester, found the proposer no more often than chance.
