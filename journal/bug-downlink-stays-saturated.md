# Copies of late pushes kept a creditor's link saturated

**Found by** a model tester. A downlink that was 78% used fell to 5 Mbit/s for 2 s, and was still saturated 27 s later.
The changes of [payloads-on-busy-machines.md](payloads-on-busy-machines.md) had since made the tester's script pass, with a median delivery of 1.1 s. But the link carried 75 of 76 Mbit/s to the end, also before the disturbance, and only 37% of the payloads came by push.

**Cause.** Four loops, each of which turns lateness into more bytes. Counts of the client's requests and pushes by second showed them.

| loop | evidence |
| --- | --- |
| Three announcers add 15% to the download, and their reads copy each late push. They paused during a backlog, and resumed as soon as it ended | at 80% of the link, they caused a backlog within 4 s each time, without any disturbance |
| Pushes of the newest payloads took the link from the oldest | without announcements, delivery rose to 8 s after an outage of 2 s, and up to 42% of the pushes were copies |
| The read at the certificate copies a push that is 130 ms late, and delays the next ones | after a drained backlog, two thirds of the payloads were still read, at 1.4 s |
| Reads of up to 32 KiB bypassed the window, in any number and with unpaced hedges | a bank with 150 payloads a second requested up to 380, and stayed 15 s behind |

**Fix.** `CongestionControl` [pauses pushes and announcements](../docs/internals/reads.md#a-congested-link) while a current stream is behind, so each payload crosses the link once and in order.
The pause measures the link. On one that is less than twice as fast as the load, announcements stay off, and a read waits for a late push. At most 64 KiB of reads bypass the window.

## Each change

Single runs on a shared machine, with sites 30 ms apart and a token bucket with a queue of 30 ms. The link loses nine tenths for 2 s.

| 7 validators, 1,500 payloads a second on 33 Mbit/s (82%) | median delivery 20 s later | the link then |
| --- | --- | --- |
| the pause, which ends with the backlog | 1.2 to 1.4 s | saturated |
| and it ends 4 s later | 0.6 to 1.4 s | saturated, and backlogged again |
| and a read waits for a late push | 0.2 to 0.7 s | 27 to 31 Mbit/s |

With all three, the median is under 2 s after 9 s, and the maximum after 16 s. The spare 18% needs 8 s for the backlog.
The tester's script then has a median of 379 ms and a p99 of 2,867, against 1,122 and 3,523, and its link returns to 55 Mbit/s.

| other cases at 85%, on an overloaded machine | the median is under 2 s after | the limit |
| --- | --- | --- |
| the validator shares the link of 57 Mbit/s, two runs | 12 s; 12 s | 20 s |
| the same, if a pause ends once the lag has grown by 3 s, not 5 | 12 s, but the pause had failed, and 45% of the pushes were copies to the end | 20 s |

The shared link stayed saturated to the end of both runs, with a median of 1.1 s and a quarter of the pushes missing. What the validator sent or repaired meanwhile was not counted.
Through pacs.008, with 1,000 payments a second on 23 Mbit/s, the whole run had a median of 1.3 s and a p99 of 3.4 s, and the link had room again after 24 s.

**With two phases the limit was missed,** until [a later fix](bug-pause-drops-own-pushes.md). 1,500 payments a second take 25 Mbit/s with pushes. The own validator's pushes, a seventh here, cross no link, and a pause reads those from others, so it needs about 29.
The median was under 2 s after 8 s on 38 Mbit/s, after 22 s on 34, and not within 34 s on 30. Each is one run on an overloaded machine, and the run on 34 made no progress for 10 s, which was not traced.

## Options not taken

- **Suspend announcements when pushes are copies**, as the tester's patch did. A gateway that pushes late could turn them off. At 120 validators under attack they save the largest creditor 530 ms.
- **Count late pushes of more than f + k gateways.** A few gateways carry most of a load, and a Byzantine debtor can make honest ones push late by submitting a bundle twice.
- **Pause on any backlog.** Under attack at 120 validators a read through replicas takes about 1 s, so reads alone would not keep up. A pause therefore also needs most payloads to be missing, and ends if the lag grows.

## Cost, and what is left

- A client learns that its link is tight only from one backlog, which delays payloads by 2 to 3 s. It can repeat that every 5 minutes, if a push is missed.
- Copies that fill a link without causing a backlog continue, with a delivery under about 1 s. We found no evidence of a full link, other than a backlog, that Byzantine members cannot forge.
- On a tight link a withheld payload takes half a second longer, plus its read.
- The window starts at 1 MiB, which is 1.4 s of a link of 6 Mbit/s. A bank that used 70% of that link needed 13 s to return under 2 s, where the spare capacity needs 4. Until the window has shrunk, its hedges download a payload 2.6 times: see `known_issue_hedges_fill_a_slow_link_until_the_window_has_shrunk`.

**Tests.** `stream_gets_only_its_own_validators_pushes_while_it_is_behind` and `many_small_reads_cross_a_slow_link_with_few_copies` (4.2 copies without the limit) failed without their parts of the fix. `congestion.rs` tests the states.
