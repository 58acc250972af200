# Waits that a long tick made needless

## Problem

With 120 validators on 32 cores, the genesis tick is 10 ms and the [chosen one](adaptive-tick.md) about 200 ms. Under attack the p99 was 3 to 6 s, while 5 to 7 cores were idle.
A profile had no function above 2.2% of the validators' time, so the question was what transfers and rounds wait for.

## Method

A quiet virtual machine of 32 EPYC cores without AVX-512, 30,000/s with random ids for 7 s, which stays within the [disk's burst](one-machine-disk.md). One build had a switch for each option, and the runs alternated.
The attack is `mixed` with `traffic`. In the first series the host was contended at first and quiet at the end, so only values in the same position of a list compare.

## Kept

| change | before: p50 / p99 ms | after |
| --- | --- | --- |
| the admission windows follow the chosen tick | 2,515 / 5,866; 1,994 / 5,538; 1,648 / 2,752 | 1,919 / 3,801; 1,795 / 3,293; 1,510 / 2,933 |
| a proposal gap of 20 ms in place of 49, by cut-offs | 1,689 / 3,178; 1,618 / 2,916; 1,714 / 3,097 | 1,309 / 2,277; 1,568 / 3,080; 1,551 / 2,736 |
| the same, by pauses | 1,302 / 2,392; 1,423 / 3,047; 1,271 / 2,326 | 1,454 / 3,244; 1,501 / 2,933; 1,293 / 2,310 |

**The windows.** Gateways granted 1.2 s of 50,000/s, which is 2 s of the peak load. Whenever receipts took longer, less than the load was admitted, and the rest queued in the clients. The mean `admission` stage fell from 1,028, 811 and 217 ms to 12, 9 and 10.
A comment forbade following the tick, because an overload lengthened it. That has not been true since the tick is fixed at the start. On a quiet host the p99 did not improve.
The price is a longer queue in a real overload of such a cluster: 16 steps, or 3.2 s. That was not measured.

**The gap.** Silent Byzantine validators make every collection end by its gap, a quarter of the tick. But 87 validators that share cores propose about 2 ms apart. The gain is 5 to 20% of the p50 by cut-offs, and none by pauses.
A configured tick or round trip keeps its own gap, so validators on separate machines are unchanged. The gap depends on no tag. The leak test was not repeated at length with it.

**The tick's measurement.** The fastest of 16 signatures took under 1 ms in all, during which another starting validator could hold the same physical core.

| samples | lowest | median | highest tick of 120 validators, in ms |
| --- | --- | --- | --- |
| 16, in 18 runs | 192 to 193 | 238 to 249 | 308 to 725 |
| 512, in 22 runs | 192 | 194 to 213 | 253 to 303 |

Its effect on latency was within the noise. The highest tick is still half as long again as the lowest.

## Tried, and not kept

Each had the wider windows, except the last row.

| option | without it: p50 / p99 ms | with it | verdict |
| --- | --- | --- | --- |
| the authors' limit follows the chosen tick too, under attack | 1,919 / 3,801; 1,795 / 3,293; 1,510 / 2,933 | 1,860 / 3,572; 2,024 / 4,162; 1,624 / 3,129 | A wrong guess: the limit of 600 a round is not what delays batches, and flooding authors got more |
| a tick of 130 ms in place of 245, under attack | 1,919 / 3,801; 1,510 / 2,933 | 1,795 / 3,572; 1,383 / 2,310 | The shorter gap gains as much, without a third more bundles and twice the hedges. A cold machine needs the longer tick |
| 1.5 in place of 2.5 times the queued time in the step interval, no faults | 803 / 1,221 | 830 / 1,278 | 5.6 rounds a second against 4.8, and no lower latency |

## What stands in the way

The [manual](../docs/internals/performance-one-machine.md#missed-targets) has the profile. A transfer takes 4 rounds without faults, and a round takes as long as 120 validators need for it on the 24 cores that they get.
Without faults the frame thread computes and sends for 18 ms of a round of 188, and waits in the run queue for 65. Faster rounds only raise the part of the CPU time that is fixed, as the last row above shows.

So latency falls only with the CPU time of a round, which no local change reduces by more than a few percent. Under attack, in a run at a third of the rate and the pace on a loaded EPYC machine with AVX-512:

| thread | % of the validators' time | of which kernel | largest functions, in % |
| --- | --- | --- | --- |
| frames | 45.6 | 13.9 | the allocator 3.4, `memmove` 2.0, AES-GCM 1.3, matching ACKs 1.1 |
| service | 25.3 | 8.3 | wake-ups 1.9, the allocator 1.5; TLS handshakes about 2.5 |
| executor | 13.5 | 3.4 | hashing 1.1, staging IDs 1.4 |
| verifier | 5.5 | 0.2 | BLAKE3 1.2, signatures 1.0 |
| the others | 10.1 | 3 | |
