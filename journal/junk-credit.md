# Junk follows the tick

Supersedes the constant allowance in [the debtors' admission](debtor-admission.md).

## Problem

On one machine a round cost 76 to 94 ms under `mixed`, against 44 to 49 without faults. Counting each validator's messages showed why. At 1,500 honest transfers/s it received about 700 bundles a round
from honest gateways, of which 75 were honest. The others were one bank's junk of one transfer each, within its credit: 7,700 bundles at the start, and then 940 a second.

Each costs every validator about 20 us without AVX-512, for its signature, chunk, log record and tracking. That is 2% of a core on a validator's own machine, but 2.3 of 32 cores for 120 validators together, and the start costs 18 core-seconds.

## Options

| option | result |
| --- | --- |
| charge more for a signature | The weights are about right: a bundle costs 14 times a unit of weight, and weighs 16. Junk in full bundles costs as much for its weight |
| let rejected junk cause a debt | Markers are never rejected, so the worst case stays. A bank with a burst of rejections would wait 30 s |
| 63-bit weights in the signature check | [10% of that check](curve-kernels.md#on-by-default-again-in-070) |
| **scale the credit by 25 ms / tick** | chosen. No peer can move the tick, and it is long exactly where CPU time is short. Validators on their own machines are unaffected |

## Measurements

A quiet machine of 32 cores without AVX-512, `mixed` and `traffic` at 30,000/s, single runs on two such machines. The second row also had a prefaulted heap and a fixed tick, so it overstates this change.

| credit | verifier, ms a round | all, ms a round | p99 ms |
| --- | --- | --- | --- |
| constant | 15.1 | 94 | 5,079 |
| 15% of the allowance, half of the initial credit | 9.2 | 68 | 2,769 |

On 16 shared cores, the verifier's share of all CPU time fell from 12.0% to 8.4%, although the honest load was half as high again.

**A quarter of the initial credit was too little.** Without faults, gateways refused 104 of 3,411 honest bundles, against 3 with the whole credit. The lower bound is therefore one half.

## Cost

At a tick of 200 ms, closes, notices and markers share 2,000 of weight a second in place of 16,000, and a bank whose transfers are all rejected gets as little.
