# A round never ended, because no honest proposal was valid for another validator

**Found by** a test: simulator seed 1799565762891 (n = 6, `rotate`, `selective-acks`), one of about 3,000 fresh ones.

**How it showed.** Five bundles never settled after the faults had ended. It was first listed as "the validators or the simulated client", because all five honest validators were ready and level.
They were level because the ledger had halted: all stayed in round 149 for the remaining 20 s. That breaks I5, within the fault bounds.

**Cause.** A dump of each validator's candidates showed six proposals, each valid only for its own proposer, and each with one vote.
A [proposal on timely ACKs](timely-acks.md) counts every peer that looks untimely as a sender of an ACK. While the attacker rotates, most peers look untimely to everybody. The Byzantine author had sent the ACKs of each of its batches to a different
honest validator. Each proposed its private batch, and sent the only honest READY for it, which is one fewer than f + 1. Nothing ever makes such a batch available to the others, and each validator proposed once a round.

That design's journal entry had weighed "more than k slow" as costing only time, on the premise that some honest proposal remains valid for all. At n = 120 three private batches suffice, for three groups of at most 33 honest validators.

**Options.**

| option | verdict |
| --- | --- |
| credit at most f + k untimely peers | Byzantine peers look timely, so 34 honest ACKs and 43 credited honest peers still pass |
| f + k + 1 validators, in rotation, propose only on READYs | costs 37% of the batches a round, always, and a block's content would narrow down its proposer |
| a voter fetches a batch that one READY names | the READY may be Byzantine, and then nothing shows that the payloads survive (I7) |
| a canonical empty block without a tag | a new block format, and a second rule for votes |
| **a second proposal without batches** | chosen |

**Fix.** One stall timeout after a round has stalled, each validator whose proposal had batches proposes a block without any, under the same tag. A receiver takes one such proposal from each peer. The voting rule is unchanged: it already
handles two blocks under one tag, for validators that restart. The time depends on no tag (I1).

**Cost.** None for a round that ends within two stall timeouts. A longer one has one more burst of proposals, and one more ring proof on the frame thread. The seed's longest bundle now takes 28 steps.

**Tests.** `stalled_round_gets_one_proposal_without_batches_at_a_time_that_no_tag_decides` and `only_the_first_later_proposal_without_batches_of_a_peer_gets_a_vote` in `crates/consensus/tests/scenarios.rs` build the state directly.
`round_ends_although_no_first_proposal_is_valid_for_another_validator` keeps the seed, whose trace any change of the genesis can move.
