# Adding three validators to six stopped settlement

**Found by** a model tester, with the reproduction script `added_validators_stop_settlement`.

**How it showed.** `committee change` with three `--add` exited 0 on a healthy network, and nothing settled until a new validator had loaded its snapshot: 13 s there, and minutes with a large ledger.

**Cause.** Each added validator raises q by one, and does not vote during its download. The ledger limited only new keys at the indexes of the genesis.

**Fix.** In blocks of [version 3](block-version-3.md), a plan is invalid unless the validators that keep their keys are a quorum of the next epoch. The command says so before it submits.
A limit of k new keys in all would also keep the full tolerance during the download. It was not chosen, because it refuses the documented replacement beside an addition at k = 1. A joining validator counts toward k, as the manual now says.
Downloading before the handover would remove the limit, but peers serve snapshots only to members of the committee.

**Test.** `plan_keeps_a_quorum_of_validators_that_have_the_ledger`, whose last case is the old rule.

**Cost.** More than n - q validators are added in several changes, also on a short ledger.
