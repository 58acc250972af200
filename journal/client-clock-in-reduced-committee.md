# A client waited for more clocks than a reduced committee's quorum

**Found by** a model tester. [An earlier fix](client-clock-ignores-k.md) had caused it.

**How it showed.** One of six validators was removed, so q was 3, and three were running. The transfer of a client whose clock was 60 s slow timed out as `unknown`.

**Cause.** The client waited for the 2f + k + 1 = 4 clocks of the genesis.

**Fix.** With the genesis values f0, k0 and q0, and v vacant indexes of the genesis, the ledger permits only f <= f0 and f + k <= f0 + k0 - v. So the (f0 + 1)th lowest of 2f0 + k0 + 1 - v clocks withstands f slow and f + k fast ones.
Every quorum has at least q0 - v indexes of the genesis, which is enough. The client takes v from a poll, and then asks again, so that no removed validator's answer counts. The read of the full count continues meanwhile, so a failed poll delays nothing.

**Rejected.** The known configuration without a poll: a Byzantine validator can serve an old one, whose vacant index has been filled since. The current committee's f and k: with f = 0, one slow clock would decide.

**Test.** `client_with_a_slow_clock_pays_through_a_quorum_of_a_reduced_committee` runs real processes, and failed before. It has the steps of the script, which was lost.

**Cost.** One poll, if the local clock or the newest header disagrees with the first answer.
