# Where a two-phase payment waits between its commits

## Problem

Under attack on 120 machines a two-phase payment was final after 3.8 s at the p99 and 1.9 s at the median, where its reservation took 2.1 and 0.87 s. The target is 1 s, and at least no more than two commits.
**The target is missed.** The p99 is below that of two commits, and the median 13 to 23% above it.

The question for the cluster was which step between the commits waits. With 13 validators on one machine, all those steps together take 20 ms, and with 40 the payloads' p99 is under 0.4 s behind the page.

## Where the time goes

A temporary trace recorded one payment in 300 at each step, at 30,000/s under `mixed` and `random`. A block counts as certified when the first client has it.
Each column is one run of 10 s. In the second, the machines with the most steal time were the Byzantine ones. Cells are the mean and the p99 in ms.

| step | before: largest creditor | others | after: largest creditor | others |
| --- | --- | --- | --- | --- |
| the reservation's commit | 906, 1,928 | 921, 2,629 | 901, 2,231 | 936, 2,441 |
| the creditor has the page | 168, 614 | 111, 578 | 176, 450 | 88, 434 |
| it has the payloads | 463, 1,329 | 208, 2,165 | 170, 589 | 86, 1,737 |
| the acceptance's commit | 787, 1,400 | 775, 1,386 | 841, 1,616 | 795, 1,377 |
| the debtor has the completion | 143, 798 | 129, 887 | 106, 486 | 110, 572 |
| final | 2,485, 4,868 | 2,153, 4,872 | 2,205, 3,652 | 2,016, 4,155 |

- **The two commits are 68 to 86% of the time,** so 1 s needs commits of under 400 ms. In the slowest 3% of the second run, the reservation's commit alone took 2 s.
- **The waits for payloads are on the two or three busiest banks' machines,** which also get pages 150 to 220 ms late. The busiest was 13% idle. Small banks wait about 10 ms. The fall between the runs is probably the machines', because no change aimed at it.
- **Clock reads cost nothing.** Each client made one, of 36 ms. No completion needed a look-up, and the admission of an acceptance took 10 to 17 ms.

A quarter of the payloads is not pushed, because its gateways are Byzantine. A replica reads them in 154 ms at the median, 378 at the p90 and 808 at the p99, from 59 holders. A third of that is its wait for a request batch.
A large creditor gives each request to one announcer, and needs all requests of a block, so it waits for that tail.

## Each change

| change | result | kept |
| --- | --- | --- |
| The stream of completions widens to a whole partition. It restarted for each new bucket, and read up to 16 buckets from another validator than the bank's own | 249 restarts, not 1,727. Its pages come 46 ms after the first client's, with a p99 of 275, as the incoming stream's do (42 and 233). Before: 66 and 445, against 46 and 204 | yes |
| No announcements | the largest creditor waits 995 ms for payloads, not 463, and the others 373, not 208 | no |
| A fixed timeout of 160 ms for announced reads, 12 in flight, and no second timeout after the certificate | 57% more requested payloads, slower replicas (230 ms, not 195), and a wait of 323 ms, not 170 | no |
| Each large request goes to two announcers, with 12 in flight | 67% more requested payloads, and a wait of 156 ms, not 170, which is within the noise | no |

The first change matters only in a client's first seconds of two-phase traffic. Its test is `coverage_reaches_the_partition_of_its_callers_with_few_restarts`.

## Wrong guesses

- **Dishonest holders.** We were about to locate false slices by syndrome decoding. But only 1% of the reads had a mismatch, three quarters of them in the first second, and they were no slower.
- **Timeouts that grow to 790 ms.** Shorter ones added copies on machines that were already the limit.

## Not tried

- The stream of completions also downloads the member's incoming entries, which for the largest bank are over 40% of its 33,000 a second. A selection of only outgoing entries would spare its machine those.
- An announcement repeats each whole instruction, three times. Short prefixes of the ids would save a sixth of the largest creditor's download.
