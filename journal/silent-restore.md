# A restore after a reboot, without `--recover`

Superseded by [the abstention](abstention-after-reboot.md), which closes it while the network runs without that validator.

**Known since** [the restart rules](restart-rules.md) were written. A model tester reproduced a second vote, but no fork within the fault bounds. It is open, because no fix exists under the liveness promises.

**How it shows.** A data directory is restored from a backup, the machine has rebooted, and the operator omits `--recover`. If none of the q peers that answer has a statement from after the backup,
the validator resumes, and may vote in a round in which it has already sent a finalize vote.

**Why no protocol detects it.** Let every honest validator lose power in round r, before r is notarized for any of them. Compare two runs for validator X.

1. X's disk is current. It has voted for B, and has signed nothing since.
2. That disk is a backup. After it, X got a notarization of B from the Byzantine validators, and sent finalize(r, B). The attacker had cut X's links to all honest validators, which it may do to k of them.

In both, X has the same disk and no memory, the honest peers have the same logs, and the Byzantine ones are silent. So X and its peers act alike in both.
In the first run there may be no spare voter, and the votes may be split, so the round can end only if X votes for another block. In the second, that vote conflicts with the finalize vote.
A protocol must therefore halt after an ordinary power loss, or let X count toward f in the second run.

| attempt | why it fails |
| --- | --- |
| take the recovery bound R + 2 after every reboot | nobody signs after a common power loss |
| take it if q peers claim evidence of their own | f of them can lie, so that the honest rebooted validators wait for a quorum that does not exist |
| have q peers acknowledge each statement before the vote | the backup can follow the acknowledgement and precede the vote, unless the announcement itself binds X like the vote. Then it costs a round trip in every step, which the victims of a rotating cut-off never complete |
| lease rounds in advance, and skip the lease after a reboot | the same halt as the first |
| compare the file system's identity or times | a snapshot of a volume or a virtual machine keeps them, and a harmless copy changes them |

A hardware counter that no backup can roll back would close it. Without one, the manual requires `--recover`, and counts a validator that omits it toward f.

**Test.** `known_issue_disk_restored_after_a_reboot_signs_again` is expected to fail.

**The same argument covers a reboot while exactly q validators run.** The rebooted one has q - 1 peers and no evidence of its own. If it counted itself anyway, a restored disk would resume although the one honest peer with its statement is among the absent.
So it waits for one more validator, or for `--attest-current`. `known_issue_exactly_a_quorum_does_not_resume_after_a_reboot` is expected to fail.

A network whose only operator key is lost is no such case. Replacing that key without it needs another authority, such as q banks, which would then control all funding, and which no existing network has agreed to. The ceremony and `operator change` refuse to leave no spare key unless told to.

## Review

A second model reviewer checked these arguments. **The one for a restored disk holds**, with a condition that it leaves out. The notarization in run 2 needs q - f honest votes for B, so if all of them are heard, everyone adopts B and X needs no other vote.
The round is stuck only if k of those voters are silenced, and the rest have voted for another block that they cannot give up for the same reason. The model permits that. Taking the recovery bound when q + f peers claim evidence cannot deadlock,
but gains nothing, because the Byzantine validators of run 2 then stay silent.

**The one for exactly q validators is a choice, not a proof.** It shows that the validator must wait or risk counting toward f. But q answers leave that risk too, only less often, so the threshold puts safety before availability.
The claim about a lost operator key was too strong, and is corrected above.

The expected failure compared two validators that sent the same proposal, which is no conflict. It now needs two different blocks for one round.
