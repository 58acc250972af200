# A block version for changed rules

Three fixes change what an existing operation does: the [size limit](large-configuration.md), a [move under a plan](move-deletes-plan.md), and the [limit on added validators](added-validators-stop-settlement.md). Stored history must replay as before.

| option | why not, or why |
| --- | --- |
| new operations | the library could still submit the old ones, and refusing those breaks approved proposals |
| a check in the gateways | it cannot see operations in flight, and a Byzantine gateway omits it |
| **a third domain for a block's list of batches** | chosen. No earlier release voted for such a block, and nothing else in a block, header or receipt changes |

Blocks of earlier versions must stay valid, because one may be notarized during the upgrade. So a Byzantine proposer could have chosen the old rules for its block. A validator therefore casts a vote of its own choice only for the
current version, and adopts an earlier one like any other block. That needs f + 1 votes, so an honest one from before the upgrade.

**Safety and liveness.** The rule only withholds votes, and the safety argument holds for any choice of votes. Every honest proposal has the current version, so to liveness an old one is an invalid proposal.
In the round of the upgrade, logged votes are sent again, and a split round votes under further tags as before.

**Test.** `block_of_an_earlier_version_gets_a_vote_only_by_adoption`. The golden histories of all releases replay, and 500 fresh simulator seeds from 1799445700000 pass.

**Cost.** One more hash of the batch list for each vote.
