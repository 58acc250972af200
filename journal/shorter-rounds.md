# Shorter rounds, and fewer control bytes

Under attack a round took 135-150 ms, and a transfer five rounds. The targets were p50 350 and p99 600 ms under attack, p99 250 ms without faults, and 90 Mbit/s. **The latency targets are missed**, and this entry says why.

Unless stated otherwise, figures are from the [cost model](cost-model.md): n = 24, `mixed`, seeds 100 to 111, one change at a time through temporary switches. Cells are mean / p99 in ms.
Means within 2% and p99 within 10% are noise.

## Each kept change alone

| | `random` | `rotate` | moving rotation | short pauses |
| --- | --- | --- | --- | --- |
| all of them | 421 / 762 | 513 / 929 | 521 / 923 | 394 / 684 |
| without the collection's end at a gap | 471 / 813 | 570 / 1,041 | 577 / 963 | 411 / 715 |
| without held proposals | 458 / 812 | 536 / 942 | 547 / 1,004 | 393 / 737 |
| without summaries | 422 / 790 | 980 / 1,759 | 856 / 1,493 | 391 / 717 |
| without sending to distant peers first | 428 / 805 | 519 / 954 | 524 / 894 | 392 / 679 |
| a flush after 100 ms, not 200 | 421 / 761 | 525 / 980 | 532 / 928 | 393 / 674 |
| every vote with its proposal | 421 / 745 | 524 / 1,022 | 522 / 970 | 391 / 680 |

Pauses need k = 10 to be realistic. At n = 30 on three other seeds, rotating pauses give 487 / 890, and 712 / 1,236 if a paused validator reads its whole backlog.

The gap costs finalizations: 83% of rounds under `random`, against 86%. [Spare data validators](spare-data-validators.md) have their own entry.

## What did not help

| idea | no faults | `random` | `rotate` | verdict |
| --- | --- | --- | --- | --- |
| none | 283 / 364 | 421 / 762 | 513 / 929 | seals with the vote in slow rounds |
| always seal with the proposal | 283 / 337 | 426 / 765 | 523 / 971 | as good, and simpler: kept |
| always seal with the vote | 283 / 345 | 419 / 724 | 514 / 928 | |
| that, and the proposal waits up to 10 ms for the batch log | 267 / 341 | 416 / 772 | 513 / 936 | p99 is the same, and under real load that log is always busy |
| seal with the proposal, and the vote waits for the batch log | 284 / 359 | 425 / 767 | 529 / 974 | meant to feed the 110-ACK path |
| sync batches after 0.5 ms, not 3 | 276 / 333 | 422 / 798 | 510 / 923 | smaller signature batches, which the model does not charge |
| flush after 70 ms | 283 / 364 | 429 / 818 | 532 / 990 | |
| flush after 45 ms | 340 / 702 | 625 / 1,158 | 614 / 1,140 | the extra broadcasts delay the steps |
| a gap of 3 ms, not 7.5 | 278 / 442 | 421 / 774 | 507 / 914 | more split rounds |
| a grace period of 7 ms, not 15 | 276 / 410 | 419 / 770 | 513 / 922 | the same |
| a tick of 15 ms | 284 / 347 | 424 / 762 | 519 / 952 | |
| propose on f + 1 READYs, not 2f + 1, if the untimely complete q | 283 / 364 | 416 / 722 | 510 / 935 | less margin for wrong link states |
| first summary after 12 ms, not 24 | | 451 / 776 | 496 / 918 | one attack's gain is the other's loss |
| summaries twice as often | | 427 / 721 | 493 / 951 | 9-15% more packets |
| *unsound:* no fsync before a vote | 269 / 320 | 405 / 730 | 484 / 908 | below |
| *unsound:* propose on q - k ACKs | 226 / 306 | 364 / 691 | 460 / 908 | below |

**The 110-ACK path** cannot fire in time: ACKs that ride on votes arrive with them, and the next proposal leaves on the 77th. It is deleted.

**The first vote's fsync** is worth 4-6%. The round's logged notarization could be the lease: a restarted validator would send no finalize vote in that round, which keeps the finalize rule safe. But a vote also
promises that its block's body is on disk. After a total power loss, a Byzantine validator could reveal a notarization whose body no honest validator has, and nothing after it could execute.
Logging the likely vote during the collection is safe, but a validator whose own tag is the lowest would never need a second fsync, which reveals the proposer.

**Proposing on ACKs** is worth a step. I tried to design it for quiet periods only, with a fallback after two unfinalized rounds. But 33 authors can make a different batch available to each group
of proposers, so that no proposal of the round is valid for a quorum. Only a second proposal could end that round, and a proposer must have no job after its send. An attacker would also keep the fallback on.

## Control bytes

| change | before | after |
| --- | --- | --- |
| votes carry the proposal to 23 of 119 peers | 2,726 kB/s | 2,294 kB/s (n = 30, `random`, 7 of 29 peers) |
| ACKs as keyed 64-bit hashes | 34 bytes a batch | 10, and 34 more to a peer whose ACK is missing |
| a batch is repeated blindly only after two rounds | 2,312 and 2,779 kB/s | 2,169 and 2,535 (`random` and a moving rotation; p50 534 and 627 ms became 545 and 624) |

The model's batches have no payloads, so it understates the last change. On the machines, a Byzantine validator received 32 MB/s and a victim 51, where another received 17. Ending the repeats once the author sees q - k ACKs saved 3% more,
but Byzantine ACKs could then end them for a victim's batch that others still lack. A quarter of the link's credit, or shorter retention, saved at most 7%. Background repeats in one of 32 saved 13% under `rotate`, for 3% more latency.

On 120 machines of 2 cores, one run each, short votes and short ACKs together took the median validator from 149 to 117 Mbit/s without faults, from 211 to 199 under `random`, and from 238 to 212 under `rotate`.
So **90 Mbit/s is missed**. Other changes lay between those runs (cad7327 and 12be9af). The availability stage under `random` went from 242 to 268 ms, which may be the cost of short ACKs.

The first short votes had a fault that no test showed. A summary's proposal counted only after its sender's vote, and a validator that is behind buffers that vote, so it dropped the proposal.

Short ACKs had been [rejected](spare-data-validators.md#not-built-acks-as-short-tags) because validators without the batch learn its digest from ACKs. They now learn it from READYs, and send their own READY a step later.
Under attack a third of the ACKs are missing, so little is saved: 2,287 against 2,294 kB/s at n = 30. The mean was 499 against 487 ms there, on two seeds. A key shared by all recipients would have kept one message
for all, but an author could search for a collision under it. Sending the digests to a random sample would save more under attack, and make valid proposals a matter of chance.

## Attacks on the result

Under `random`, 21 strategies on three fresh seeds gave a p99 of 561 to 907 ms. The worst were `early-quorum` and `equivocate`; `equivocated-batches` gave 776, and `selective-acks` 745.

A search of 8 generations of 24 runs (n = 24, k = 4) found nothing worse than the known kind: `early-quorum` with victims that change every 3 ms. Its best find is `fast-sweep`, with 752 / 1,583 ms. On four fresh seeds at k = 2:

| attack | mean / p99 | finalized | the same without the gap |
| --- | --- | --- | --- |
| `fast-random` | 691 / 1,670 | 53% | 659 / 1,564; 62% |
| `equivocation-with-inbound-loss` | 532 / 1,008 | 71% | 570 / 1,123; 73% |
| `small-pool` | 482 / 944 | 85% | 531 / 1,002; 89% |
| `random` | 428 / 844 | 83% | |
| that, with one needed machine at half its speed | 707 / 1,275 | 86% | |
| that, with one needed machine 50 ms further away (round trip) | 525 / 1,026 | 83% | |

So the gap costs about 5% under the worst attack, whose margin to 2 s is small, and gains 7-11% under the others.

`named_attacks_keep_the_deadline` again allows only 1, 1, 4 and 0 late runs, and repeat intervals no longer depend on n. In its setting (24 seeds, no cost model), `fast-rotation` has a p99 of 1,078 ms, and of 3,108 ms
without summaries, which fails it. It does not notice the removal of held proposals (1,085 ms; under `fast-random` the mean even falls from 495 to 434 ms), so the consensus scenarios test those directly.

## Roofline

With sites 15 ms apart, the path has eight one-way trips: 120 ms. A step also needs an fsync and a broadcast, whose 119 packets in each direction cost about 24 ms of CPU time. On the machines a step that waits
for a quorum takes 24-27 ms, and the collection, which waits for nearly everyone, 38 ms. Sealing once a round adds up to a round. So without faults p99 is at least a round to seal, two
to be proposed and one and a half to be certified: 4.5 rounds of 67 ms, or 300 ms, before the client's share.

Under attack a Byzantine validator has the lowest tag in 30% of rounds, and can always waste that round. 0.3^4 is 0.8%, so p99 is three to four rounds above p50. A p99 of 600 ms over a p50 of 350 needs rounds
of about 70 ms under attack, which is what they take without faults. Each step then waits for the slowest of 77, and one of those has just been released. Cheaper packets would shorten every step. No timer does.
