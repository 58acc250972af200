# Proposals on ACKs

Supersedes "Proposing on ACKs" and the sealing rules in [shorter rounds](shorter-rounds.md) and [the timing of steps](step-timing.md).

[Proposals on timely ACKs](timely-acks.md) have replaced the speculation that this entry describes.

## Problem

A batch waited two rounds for a proposal: one step each for the batch, its ACKs and its READYs, and one of slack. Proposing on ACKs saves a whole round, and had been rejected twice.
Byzantine validators can ACK selectively, so that an honest proposal is invalid for most voters. If every proposal is, the round never ends.

Figures are from the simulator: n = 24, three sites, `--cpu-percent 60 --rate 6000`, three or four seeds of 8 s, p50 / p99 ms from the client's scheduled time. Differences under 10% in p99 are noise.

## Gain

| | no faults | `mixed`, `random` |
| --- | --- | --- |
| READYs, as before | 260 / 347 | 404 / 803 |
| ACKs, the batch leaves with the previous vote | 226 / 300 | 370 / 759 |
| ACKs, the batch leaves with the proposal | 229 / 300 | 342 / 729 |
| that, and the vote waits for the batch log | 212 / 281 | 340 / 717 |

Without that wait, many ACKs miss the vote's frame, and their batch loses a round. The wait makes a round 3 to 4 ms longer. A limit of 6 ms in place of 12 gave a p99 of 299.

On real processes, 60 validators on 16 cores at 8,000/s with a tick of 50 ms, the first three rows gave 356 / 444, 341 / 433 and 310 / 420. The wait gained nothing there. With 120 validators under `mixed`, a flood kept the
batch log busy, so every vote waited for half a tick: rounds took 437 ms against 390, in one run each. The wait is therefore also at most half a round trip.
On 120 machines the wait took p99 without faults from 452 to 363 ms, in one run each. Under attack every vote waited in full there too, 12 ms of a round of 120. It now applies only if n - f proposals have arrived.
On the saturated single machine only about half of the batches make the next round.

Every batch now leaves with the proposal. Small clusters on one machine, which rarely speculate, lose up to one tick of 10 ms.

## Every round ends

Only the lowest ranks speculate. A fixed sixteenth would not do for small networks: all three honest validators of four would speculate once in 4,096 rounds, and such a round can be made to last for ever.
The share is 2^(-40 / q), so networks of under about 10 validators gain nothing. A private coin in place of the rank would leave 30% of the winners conservative at n = 120.

## The fallback

The first design stopped speculation after 4 of 32 unfinalized rounds. Byzantine proposers alone split more than that, so it would always be off under attack. A higher threshold lets the attacker add failures up to it.

Instead each validator checks its own batches. At its first vote it applies the proof that makes a batch proposable, one step later than a conservative proposer would. That needs no tag, and also runs while speculation is off.

| n = 24, `random`, no cost model, two seeds of 15 s; finalized rounds, p99 ms from the gateway | `selective-acks` | `rotating-acks` |
| --- | --- | --- |
| no speculation | 77%, 420 | 77%, 428 |
| speculation without the check | 30%, 701 | 41%, 641 |
| with the check | 77%, 382 | 75%, 373 |

- Validators whose proposals are missing count as untimely. Otherwise a validator that is cut off after its proposal would blame every author.
- One failure was first tolerated, and the second stopped speculation. On real processes under `mixed`, each withholding author failed once, at its own time, and that kept speculation off for the whole run. Three are tolerated now.
- That was not enough. On 120 machines under `mixed`, 6% of a validator's checks failed, most blocks had no batch of the previous round, and p99 was no better than without speculation: 1,272 and 1,295 ms against 1,103.
  Under `equivocate`, which has no withholding authors, the stages from batch to certificate took 263 ms against 357. Exclusions lapsed between a withholder's failures. So trust now needs the timely ACKs for the author's latest batch.
  With 48 processes under `mixed` and `random`, two runs each, failed checks fell from 3.8% to 0.1%, and the time without speculation from 26-38% to none.
- Under `fast-random`, voters lose ACKs and READYs, and so many proposals are missing that the check passes anyway. With `--cpu-percent 100` and 12 seeds of 10 s, 40% of the rounds finalized, against 54% without speculation.
  The mean of the slowest quarter was 1,158 against 1,025 ms. So a validator also stops while over 45% of the recent rounds bring no certificate. That takes some seconds, and gave 47% and 1,126 ms. Four other attacks were unchanged.

## Not built

| idea | reason |
| --- | --- |
| a voter waits for a lowest proposal whose batches it lacks | The proposer would vote before the others, which reveals it. A Byzantine proposer could add that wait to each of its rounds |
| a batch in both frames of a round | A block has one name for each author and round, and the CPU time of batches would double |
| proposals on a "received" bit, before the fsync | It would replace the wait for the batch log, but needs another reply on every link |
