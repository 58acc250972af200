# A black-box check of identity

## Problem

The black-box check sent only copies of one message. No two different requests shared a reference, so no run on real processes made a
`duplicate` close, raced `resolve` with a message, or let a deadline pass in an outage. Only the benchmark could cut a validator off.

## Options

| option | result |
| --- | --- |
| require that equal requests get equal answers | not enough: it accepts a consistent wrong answer, such as ACSC for a changed copy |
| find each entry's request from the answers | circular: a false ACSC would name its own request |
| **find it from the payload that the streams deliver, and compute every answer from the final ledger** | chosen. Only a return's id comes from the answers, because its hash is not specified |
| cut-offs with `nft` | not built: they need a network namespace |
| one proxy process for the mesh and all TCP connections | failed in 3 of 3 runs at a load average over 130 on 32 cores. All links went down together, and no certificate arrived for up to 30 s |
| **one proxy process for the mesh, and one for each validator's TCP port** | chosen. Each uses under 8% of a core. The mesh proxy leaves the validators' TCP connections to each other intact |

The first version also took PDNG in the last, fault-free pass for a violation. With 300 transactions in a message that reported 5,612
timeouts of 3 s. An absence has had its own code since then, and the check is [strict again](bug-loosened-checks.md).

## Results

Two long runs had 39,866 competing requests and 38 faults each, and no violation. The load found one bug: a pacs.028 that named a
return only by `OrgnlInstrId` got FF01.

In a build without the `TxId` key and without the sum of earlier returns, a short run reported 47 references that settled twice, and 217 payments with excess returns.

The short form takes 157 s on 2 cores. On 2 cores that a load average over 120 shared, a return got no answer within 90 s, while most other requests timed out too.
