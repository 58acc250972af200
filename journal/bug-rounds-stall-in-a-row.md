# The same batches stalled one round after another

**Found by** a review of [the second proposal](bug-round-without-a-valid-proposal.md), with 300 simulator seeds of its trigger: n = 6, `rotate`, `selective-acks`. No cluster has shown it.

**How it showed.** No seed halted any more, but 8 exceeded the latency limits, with medians of up to 105 steps against a limit of 30.

**Cause.** A second proposal ends a round with an empty block. The batches that were available to only one honest validator stay proposable for it, so the next rounds can stall in the same way, and settle nothing either.

**Fix.** For `BATCH_WINDOW_ROUNDS` after its second proposal, a validator proposes only batches with 2f + 1 READYs. That proof does not assume that at most k honest validators are slow. The rule reads no tag (I1), and changes no timeout (I5).

| code | halted | over a latency limit | p99 / highest steps of the passing seeds |
| --- | --- | --- | --- |
| without second proposals | 13 | 4 | 43 / 104 |
| with them | 0 | 8 | 45 / 117 |
| with this rule | 0 | 0 | 37 / 89 |

**Cost.** After a round that has lasted two stall timeouts, batches may wait one more round for the next 32 rounds. Otherwise none.

**Tests.** `selective_acks_under_rotating_cut_offs_keep_the_latency_limits` in `testing/simulator/tests/simulation/seeds.rs` keeps three seeds, whose traces any change of the genesis can move.
`second_proposal_is_recent_until_its_round_has_left_the_batch_window` in `crates/consensus/tests/scenarios.rs` covers the period.
