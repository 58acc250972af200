# Abstaining after a reboot

Supersedes the verdict of [a restore after a reboot](silent-restore.md), whose impossibility argument still holds.

## Problem

A disk that was restored after a reboot, without `--recover`, signed again in a round of its lost log if no answering peer had a later statement.
The earlier entry proved that no rule closes this while the network needs that validator's vote, and so left it open in every case. But within the fault bounds a restarting validator
counts toward k, and the network does not need its vote.

## Options

| option | verdict |
| --- | --- |
| recover after every reboot | nobody signs after a common power loss |
| recover if enough peers claim a current log | f liars make the honest validators wait for a quorum that does not exist |
| abstain up to R + 2, and sign after a timeout without a certificate | the attacker lets the answers through and then cuts the validator off, so the timeout ends the abstention in a running network |
| **abstain, and after the timeout ask again** | chosen. q - 1 fresh answers include an honest member of any quorum that excludes the asker. With fewer peers its vote would complete no quorum either, so the second query adds no halt |
| end the abstention at once if n - q peers are unconfirmed | not built. It saves one timeout, about 2 s, after a reboot of most machines, which itself takes minutes |

Progress is measured by notarizations, not by settlement certificates. The bound is a round, so at most two timeouts can pass, and a split round counts as progress.
A new network is exempt: no validator has a mirror, so each start would take a timeout.

## Wrong guess

The abstention was to leave nothing on disk. But once it has ended the validator writes its mirror, and after a mere restart of the process it would send finalize votes and ACKs
for the last 16 and 32 rounds, which include the skipped ones. So the bound is logged, though only together with a notarization that has reached it, where it can block nothing.
It is not `first_signing_round`, which would make each reboot repair chunks like a lost disk.

## Checks

The simulator restores a validator whose last statements have reached nobody, and fails if it signs in a round of its lost log. The planted bug `mirror-in-backup` skips the abstention, and is caught.
Any number of honest validators of 6 and 13 reboot while f liars claim current logs and then fall silent, and none needs an operator.

## Not closed

- The network completes no round for the timeout, because over f + k validators fail or its steps take seconds.
- The bound's argument needs current logs among the answers, and an abstainer also counts unconfirmed ones, which another undetected restore can lower.
- After a handover during the abstention, the validator counts itself among the new epoch's answers, so that it needs no more peers than before.
- The exhaustive model has no abstention, which only removes behaviors.
