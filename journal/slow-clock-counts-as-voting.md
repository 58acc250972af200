# A validator with a slow clock counted as voting

**Found by** a model's review of the clock guard.

**How it showed.** A validator that started an hour behind was ready, and every `/status` counted it in `voting_count`. It rejects its peers' proposals as dated in the future, so an operator who trusted that count could restart one validator too many.

**Cause.** The status asked only whether a validator had proposed or voted in a recent round, and this one proposes in each.

**Fix.** A validator is `not_voting` while its latest proposal is dated over 5 s before a time that f + k + 1 proposals of an *earlier* round had reached. That holds for itself, where it also fails `/readyz` with the cause, and for its peers.
A comparison with the own clock would have marked every peer after a pause, and one within a round the early members of a stalled round.

**Tests.** `validator_that_starts_with_a_slow_clock_is_not_voting_until_that_is_corrected` runs real processes under libfaketime, and fails with the earlier program. Two unit tests need no tool.

**Cost.** One selection among n timestamps a round. A validator that starts with a fast clock still counts as voting, which it is: it accepts all proposals, and only its own are rejected.
