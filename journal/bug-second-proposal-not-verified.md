# A restart could keep a second proposal from being verified

**Found by** a review of [the second proposal](bug-round-without-a-valid-proposal.md). A scenario test shows it; no simulator seed or cluster has.

**Cause.** A voter verifies at most two blocks under one tag. A proposer that restarts in a stalled round can have two blocks with unavailable batches: the first, which its logged vote relays, and a new one.
Its proposal without batches was then the third, and got no vote. If that happened under every honest tag, as after a restart of all validators in such a round, the round never ended (I5).

**Fix.** A block without batches may exceed the limit by one. An equivocating proposer can thus cause three verifications a round instead of two.

**Test.** `proposal_without_batches_gets_a_vote_after_two_invalid_blocks_under_its_tag` in `crates/consensus/tests/scenarios.rs`.
