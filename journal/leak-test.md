# The leak test

## Problem

An observer of the traffic must not find the proposer, and a test that finds nothing proves nothing
unless the same attacker finds a planted leak. It also must not raise false alarms: with 10 of 87
honest validators silenced, any detector that merely prefers online validators beats a chance of
10 / 87.

All figures are from one 32-core machine that was shared with builds and other clusters, and was often
saturated. Unless stated otherwise: n = 120, 33 silent Byzantine validators, 5,000 transfers/s, 10
suspects, and one run of about 100 rounds, so a rate is good to about 3 points.

## Which burst belongs to which round

| option | verdict |
| --- | --- |
| infer rounds from the capture | not built: a segmentation error weakens the attacker, and would look like secrecy |
| anchor on the block's timestamp | rejected: it was the winner's clock in milliseconds, so the anchor itself could name the winner (not measured). Timestamps are now whole seconds for that reason |
| a read-only wrapper marks each flush and its round | chosen: it can only help the attacker, and works with unsynchronized clocks |

## Chance

Chance is taken over the validators that proposed while not silenced and before half had voted. That
selection does not depend on any tag. Without a leak, at n = 24 with `mixed` and `traffic`, over 2,652
rounds, the attacker found 11.6% against a chance of 12.1%, and the 12 other scores were between 12.1%
and 13.2% against 12.4% (lowest p = 0.19). A candidate that is slightly too late to win still counts,
which favors the timing detectors; it errs toward an alarm, and did not show in that run.

## Finding the size leak

The guess was that "most bytes" would be enough. It is while nobody is silenced (95.9%; the attacker,
which first has to learn which detector to follow, 94.3%). Under a moving attacker a proposal frame
also carries from 0 to 2.7 KB of ACKs, which hides a proposal of 1.65 KB, and rejoining validators send
up to 39 KB. Detectors tried on one capture of 116 such rounds:

| detector | found | kept |
| --- | --- | --- |
| most bytes | 104 | yes |
| bytes against the validator's own history | 103 | yes, for uneven load |
| bytes closest to earlier proposers' | 99 | yes: the guess that it would discard the rejoining validators and win was wrong, but it needs no assumption on the direction of a leak |
| likelihood ratio of exact sizes, shifted by a learned offset | 99 | no |
| the same with a smoothed density; both together | 104; 106 | no: tied to the wire format |
| bytes against the 9 validators that started at the most similar time | 101 | no |
| bytes against the 9 whose previous step was at the most similar time | 108 | no |
| bytes against the 9 closest in both times | 110 | yes |

The last was selected on that capture. On two later runs, both with stalls of over 10 s, it found 89.8%
and 86.4% where most bytes found 86.4% both times.

Striking at the first vote misses the proposals that are not out yet: the attacker scored 75% to 86%
while its best detector, on complete rounds, scored 90% to 92%. It now revises its suspects when half have voted.
With both changes it scored 85% and 78% in the two stalled runs, and 89.8% of 127 rounds in a run
without stalls. The revision was not measured alone. **So the target of over 90% is met without
silencing, and is not yet shown with it.** Sending the control's proposal in a frame of its own would
pass easily, and was rejected because it would prove less about the attacker. A later detector is in
[one-machine-attacks.md](one-machine-attacks.md#the-size-leak).

## Finding the timing leak

Send jitter on one machine is above the 3 ms leak, so the leak is caught but few proposers are found:
32% against 11.4% (p = 6e-8) at n = 120. With 13 `node` processes on loopback and one suspect,
"earliest sender" found 66%, "leads a group" 70% and the classifier 76%, against 11.4%.

## Cost

The capture and the attacker together used 0.04 to 0.08 cores at n = 120, and the round marks'
reader 0.01 to 0.03. The kernel's share of the capture is charged to the senders and was not separated.

## Combining the detectors

The attacker followed whichever detector had found the most proposers so far. Under `size-leak` it scored 92.7%, 94.2%, 86.9%
and 93.6% in four runs, so the control passed or failed by luck. In the worst run the best detector missed 15 of 168 proposers.
Most had a frame among the 15 largest, but not the excess over similar validators that this detector expects.

Sorting those frames by size showed steps of 34 bytes: one ACK. The remainder of a size after division by 34 therefore ignores
most of the noise, and five remainders covered about 60% of the proposers and 6% of the others.

Replays of three captures (551, 168 and 172 rounds), restarting the learning every 170 rounds:

| ranking | found, % |
| --- | --- |
| `proposal_sized_excess` alone | 94.9, 91.1, 95.9 |
| the learned remainder alone | 69.5, 77.4, 84.8 |
| the remainder, shifted by a proposal's known size instead of learned | 80.5, 86.3, 90.6 |
| the sum of the log ranks of two size detectors | 96.4, 92.9, 96.5 |
| the same with the learned remainder, fixed weights | 97.5, 95.8, 98.2 |
| all 13 log ranks, weights fitted online from 0.2, step 0.15 (chosen) | 96.7, 95.8, 97.7 |
| the same with step 0.3, or 0.6 | 95.6, 93.5, 97.7; 95.1, 92.9, 96.5 |
| the same with step 0.15, from weights of 0 | 95.8, 94.6, 97.7 |

Fixed weights were slightly better, but they assume that the leak is in the size. Fitted ones also find the timing leak, and
keep looking for any other in runs without a control. The constants were chosen on these captures, so
[the attack tables](attack-tables.md#the-leak-test) use new ones. The control, the load and the 30 s case are unchanged, and a 100 s case was added to narrow the estimate.
