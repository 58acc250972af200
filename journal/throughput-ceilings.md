# The ceilings between 100,000 and 600,000 transfers/s

It continues [large-banks.md](large-banks.md), whose last paragraph proposed the rule for W below.

**Problem.** On 120 machines of 4 cores, 0.6.0 missed 2 s at 200,000/s, and at 100,000/s under attack. The targets are 600,000 and 300,000/s with the largest banks split over machines, and 200,000 and 150,000/s without.

## Roofline

Transfers have 2 KB, and 24 of 120 chunks determine a payload. The CPU times are from a shared machine with AVX-512. The cluster's cores are up to twice as slow.

| part | for each transfer | at the target |
| --- | --- | --- |
| each validator's link | 172 bytes each way: 83 of instruction, 87 of chunk | 103 MB/s at 600,000/s, and 22 more for its part of the uploads, pushes and rounds |
| its disk | 280 bytes written | 170 MB/s; 2.5 GB in 15 s |
| its CPU | 1.9 µs: executor 0.8, frame thread 0.5, look-ups 0.2, index merges 0.2, log and verifier 0.2 | 1.2 cores |
| its memory | about 700 bytes while recent | 1.7 GB were resident at 250,000/s |
| a gateway | 8 µs, for 1/120 of the load | 0.04 cores |
| a debtor's client | 17 µs and 2.2 KB | the largest sends 54,000/s of 200,000: 0.9 cores and 120 MB/s |
| a creditor's client | 14 µs and 2.3 KB | the largest gets 80,000/s of 200,000: 1.1 cores and 185 MB/s |

The validator's figures are by thread, with 4 validators at 400,000/s and payloads so short that a chunk has its usual length. Those four carried 542,000/s for 25 s on 16 shared cores, clients included.
A test machine's tunnel carries about 205 MB/s, and took 0.7 cores at 80 MB/s each way.

## The ceilings, lowest first

| rate | resource | evidence | remedy |
| --- | --- | --- | --- |
| 80,000/s, for 5 s | disk reads of the ID index | [below](#a-merge-lost-its-filter) | fixed |
| 100,000/s under attack | W: a batch takes over 12 configured rounds to finalize | large-banks.md | [rate limits raise it](#w-under-rate-limits) |
| about 150,000/s to one split bank | each reader got all of the bank's entries | computed | [counts by bucket](stream-partitions.md#counts-by-bucket) |
| 130,000/s from one bank, at its start | its initial credit of 131,072 | computed | a second of its rate limit |
| 58,000 in flight from one client | the benchmark's `max_pending_bytes` | computed | the library's default |
| about 175,000/s, unsplit | the largest creditor's tunnel: 185 + 50 MB/s at 200,000/s | computed. At 150,000/s under attack its machine received 163 MB/s, and was 6 to 25% idle | none. It needs a second machine or a real link |
| about 350,000/s | the cores of the cluster's machines | the median one was 22 to 35% idle at 250,000 to 300,000/s, and a tenth of them under 15% | none |
| 850,000/s | the tunnel, with an even load | computed | |
| about 1,000,000/s | one thread each: the executor, and the index's merges (0.6 µs an ID after 12 million) | by thread | |

### As measured

The table above was mostly computed. These are from [the ninth cluster](cluster-runs-0.7.0.md#ninth-cluster), one run each, and from one machine.

| target | reached | resource that sets the ceiling | evidence |
| --- | --- | --- | --- |
| 200,000/s, unsplit | 150,000/s with a payload p99 of 934 ms. More was not run | the largest creditor's tunnel of 205 MB/s | 200,000/s would need 235 MB/s. On loopback one stream takes [100,000 payloads a second](payloads-on-busy-machines.md), which stands for 250,000/s |
| 600,000/s, split | 286,000/s, with a receipt p99 of 2.5 s | the 4 cores of each machine | the median one was 14% idle, and spent 42% in the kernel. Its frame thread took 51% of a core, its executor 44%, and its service threads waited for a core five times as long as they ran |
| 150,000/s under attack, unsplit | 112,000/s of 120,000, with a p99 of 2.2 s, and 4.2 s for payloads | the rounds, and the largest creditor's tunnel, which also carries announcements and copies | 5.8 rounds/s, with 25% steal time on the median machine, so the run is void. The attack alone gives a p99 of 1.3 s at 30,000/s |
| 300,000/s under attack, split | about 170,000/s, with a p99 of 4 s at 200,000/s offered | the same cores. Every step waits for the slowest of exactly q machines | 4.1 to 4.7 rounds/s, and 1.4 to 5 refusals for each bundle |
| any rate, for one part of a bank | | its machine's steal time | only the parts on machines with 48% or more in some second [fell behind](payloads-on-busy-machines.md#second-step-the-oldest-payloads-starved) |

A validator there took 1.5 cores at 286,000/s, or 5.2 µs for each transfer, against the 1.9 µs of the roofline. So 600,000/s would need about 3 such cores beside the tunnel and the clients.
One machine of 32 cores settles 300,000/s of 100 bytes with 13 validators and split banks, with a p99 of 330 to 420 ms. With 10 validators and 600,000/s offered it settled 320,000 to 333,000/s on 22 cores. What limits that run was not isolated.

### Accounts, IDs and observers

These ran alternately at 7136d6f7, for 8 s, with the commands of [the manual](../docs/internals/measurements.md). Other jobs saturated the machine and its disk, so the manual keeps its earlier runs on a quiet machine for accounts and observers.

| p99, ms | without | with | resource |
| --- | --- | --- | --- |
| 10,000 accounts and 18 currencies, 13 validators | 417; 313; 313 | 321; 327; 409 | the executor, which takes 0.10 cores of each validator in place of 0.03, and [waits for memory](executor-cost.md#the-target-of-3-is-missed) |
| 20 times the IDs that the filters hold, in memory | 224; 209; 212 | 212; 213; 209 | none at 30,000/s. On a disk it is the rate of random reads: 27,000 a second for each validator |
| 4 observers, 16 validators | 192; 159; 130 | 272; 184; 100 | not separable from the noise. Each observer took 0.2 to 0.3 cores, and kept up |

The first and the last row cannot decide a difference of 10%. On the ninth cluster, 10,000 accounts had a p99 of 541 ms against 549, in two void runs.

## A merge lost its filter

All five cases on the [sixth cluster](cluster-runs-0.7.0.md#sixth-cluster) fell to about 80,000/s from the second or third second on, and those without faults rose to 250,000 to 300,000/s some five seconds later.
Gateways refused each bundle several times while their machines were half idle, so admission looked like the cause. But half of the machines read 300 to 430 MB/s from disk in those seconds, in pages of 4 KiB. They had consecutive indexes: those whose first checkpoint had come before the load.

That checkpoint wrote a run with only the operator's IDs, which no member's ID probes. A merge took its need for a filter from its oldest input, so the first merge of random IDs had none, and each new ID cost a read.
The first miss requests the filter, but the executor starts that job between two blocks. It was inside a block whose look-ups preceded the flush, and repeated them one read at a time, behind the 192 concurrent reads of the look-up threads.
The lagging half refused bundles and advertised a low W, and the median followed. At 30,000/s, 45 validators read so for two or three seconds.

A merge now keeps a filter if any input is probed, or if its newest input has one. A test of the index fails without that. One machine did not reproduce the stall: its blocks were smaller, or few validators had checkpointed.
The executor's serial reads remain, for a ledger that changes from time-ordered IDs to random ones.

## W under rate limits

A threshold on delay cannot tell a flood from honest load, but where every member has a rate limit, no bank can flood with transfers. Authors still can, up to W.
A review found that a bank can with bytes: a transfer of 64 KiB weighs 33 and counts as one, so a tenth of the limits' sum fills the rated weight, and finalization may then take 24 rounds. Rate limits now count a bundle by its weight from an average payload of 8 KiB. That has a unit test, and no run under a flood.

| option | verdict |
| --- | --- |
| a floor of W from the sum of the limits | rejected: limits are often oversubscribed, and flooding authors would get that floor while the honest load is low |
| the same while batches are timely | rejected: it would switch a flood on and off, as the surge rule of large-banks.md did |
| four times the median author's weight, up to that sum, while finalization takes up to 24 rounds | chosen: a flood stays proportional to the honest load |

Only the last was built. On the sixth cluster it carried 107,000 to 143,000/s of 150,000 under attack, with the fault above and without one honest validator. It has not run alone there.
Against `flood` and `random` with 24 validators at 30,000/s on one machine, the honest p99 was 561 and 545 ms with rate limits, and 516 and 578 without. The ledger had 11% more entries with them.

## CPU time of each step

`cargo bench -p pelham-execution --bench transfer_path` has the steps at 120 validators. These are nanoseconds for each transfer, in three alternating runs on a shared machine.

| step | change | before | after |
| --- | --- | --- | --- |
| validator: decode | each instruction is decoded where it stays | 116; 125; 118 | 63; 63; 68 |
| debtor: encrypt | parent nodes and commitments share SIMD lanes | 2,487; 2,511; 2,490 | 2,237; 2,279; 2,375 |
| creditor: verify a push | the same, and the decoding | 1,415; 1,484; 1,436 | 1,257; 1,257; 1,287 |
| gateway: encode a push | one allocation | 716; 748; 775 | 573; 551; 586 |
| replica: decode slices | in stripes that stay in the cache | 4,788; 4,785; 4,710 | 3,733; 3,721; 3,920 |
| debtor: chunk root | none | 4,913; 4,938; 4,891 | 4,690; 4,707; 4,843 |
| validator: append to the log | inlining, with no gain | 108; 129; 123 | 119; 121; 124 |

None of them is a ceiling. Transposing the encoder's input in tiles gained nothing in two forms, and was dropped. Half of the chunk root is hashing five times the payload.

## Not done

- **Shorter instructions on the wire.** The log's variable-length integers would save 11 of 172 bytes.
- **Pacing batches behind votes.** A gateway sends 6 to 10 MB in one frame. Rounds averaged 107 ms in the run at 300,000/s, against 61 at 30,000/s, but under attack 158 against 143, so the attack's waits hide most of it.
- **Emulating the cluster on one machine.** 13 validators in namespaces, with links 60% used, showed no ceiling, and above that rate the machine's CPU was the limit.
