# The rule version is ledger state

## Problem

Rules followed the block version that a program proposed. They switched when a quorum had replaced its programs, and settlement halted between the 44th and the 77th upgraded validator of 120.
An unknown block version ran as version 1, and diverged.

## Options

| option | verdict |
| --- | --- |
| a readiness bit in proposals | no: a proposal that varies by program shrinks the proposer's anonymity set |
| the ledger counts readiness statements that validators submit | no: validators have no account, and the rules would switch without the operators |
| an activation for a chosen future height | no: heights advance at 1 to 14 a second, so nobody can choose one, and a four-eyes proposal can wait for days. It also needs a second event that invalidates skipped batches |
| **an operation with the signatures, in force from the next block** | chosen |

The version is a field of the configuration. So the operation raises `Configuration::height`, which already makes every validator execute a batch again if it had a skipped instruction. Clients get the change pushed, and the command can check it before it submits.

n - k signatures leave q honest and ready validators. A waiver counts as a signature, because k + 1 validators could otherwise veto. Waivers cannot take the signatures below q, where the halt would be certain.

## Formats of later versions

An old program must be able to store and ACK what an upgraded one seals, or a Byzantine author could get a batch into a block that the others can never decode.
`Kind::Extension` has a fixed length and `Operation::Extension` a length prefix. Today's rules skip the first, and answer the second with `invalid_operation`. New outcomes still need upgraded clients.

## Test

No second rule version exists yet. The feature `later-release` lets a test process claim one with equal rules, so the test covers the mechanism and no rule change.
Six validators under load are replaced one at a time, two premature activations are refused, and the one that was not upgraded stops with `upgrade required`. No 50 transfers wait 2 s.
