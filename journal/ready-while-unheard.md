# A validator whose packets were dropped reported itself ready

**Found by** a model tester (`ready_while_no_vote_arrives`).

**How it showed.** With its outgoing mesh packets dropped, a validator answered `/readyz` with 200, and counted itself in `voting_count`. An operator who trusted that
stopped another validator, and settlement halted.

**Cause.** Its own state followed from its phase alone. Certificates kept arriving, because peers go on sending on a dormant link.

**Fix.** It is not voting, and not ready, while f + k + 1 peers that it hears acknowledge nothing. Fewer could be Byzantine or cut off themselves, and could make every validator unready.

**Still open.** A validator that starts with a slow clock cannot vote for its peers' blocks, and still counts as voting. That was seen once, and has no script.

**Test.** `a_validator_whose_packets_are_lost_does_not_count_itself_as_voting`. No cost.
