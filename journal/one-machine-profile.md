# What limits 120 validators on one machine

Supersedes the totals in [the fixed cost of a round](frame-path.md). The targets were 20 ms of CPU time a round and a p99 of 700 ms, and under attack 30 ms and 1,500 ms. **All four are missed.**

## Profile

Milliseconds for each validator and round, at 30,000/s on a quiet machine of 32 Zen 3 cores without AVX-512, in single runs. A round had about 6,300 transfers without faults, 11,500 under `mixed` and `traffic`,
and 13,700 with 120 creditors reading too. The floors are estimates from microbenchmarks with warm caches, for the first column. The parts are scaled from profiles on 16 shared Xeon cores.

| thread | no faults | attack | and readers | floor | largest parts |
| --- | --- | --- | --- | --- | --- |
| frames | 17.7 | 33.7 | 37.7 | 8 | a ticket, a notarization and two shares 4; UDP calls 2.3; decoding 2.5; ACKs and READYs 1.5; the log's encoder 1.2 |
| certifier | 3.3 | 2.3 | 1.7 | 2.2 | the sum of 77 shares, and a pairing check |
| prover | 2.8 | 3.3 | 3.1 | 1.9 | |
| verifier | 3.3 | 8.1 | 8.8 | 1.8 | signatures, half to three quarters |
| executor and ID index | 6.3 | 12.2 | 14.5 | 2.5 | |
| service | 3.0 | 9.1 | 23.3 | 1.5 | erasure coding; under attack the flood's requests, handshakes and reads from slices |
| all, with the log thread and threads that have ended | 39 | 73 | 96 | 18 | |

Without AVX-512 IFMA, curves alone have a floor of 8 ms. Under attack, about 40% of the extra time is only that a slower round holds more transfers.
No function outside the curves has over 5%: all UDP calls together take 6 to 7%, so fewer datagrams or `recvmmsg` cannot gain much.

The machine is saturated at about 25 busy cores. Removing the step interval left that number unchanged, probably because its cores are hyperthreads. One disk also takes 1 GB/s, and an fsync took 3 to 12 ms at p50 and 80 to 330 at p99.
Under attack the p99 is about 8 rounds, as on separate machines, so 1,500 ms needs rounds of under 190 ms. By estimate, the transfers, the flood and the clients leave 10 cores for rounds, which is 16 ms for each validator in such a round.

## Kept

| change | gain alone |
| --- | --- |
| [junk follows the tick](junk-credit.md) | a third of the verifier under attack |
| [retention by time, and prefaulting](fresh-memory.md#retention-by-time-and-prefaulting) | a quarter to a third of the memory |
| replicas announce once a tick, not every 20 ms | reads from slices 10.0% to 7.5% of all CPU time under attack, on 16 shared cores. Payloads followed their receipts by 115 ms at p99, against 131 |
| a ticket's proof has 178 terms in place of 218 | 2.16 to 1.86 ms without the kernels. [We had rejected it](curve-kernels.md#on-by-default-again-in-070) because of a second pass, which an addition of two public points avoids |

## Tried, and not kept

Single runs on the quiet machine unless stated otherwise. Identical runs under attack differ by a third, so only large effects show. The rows in one group share a machine.

| design | no faults: p50 / p99 ms | attack: p50 / p99 ms |
| --- | --- | --- |
| the default | 791 / 1,221 | 1,634 / 2,769, with half the bundle interval |
| no step interval, votes wait a quarter tick for ACKs, half the bundle interval | 835 / 1,286 | |
| the same, with frame threads at niceness 10, so that rounds take only spare time | 777 / 1,221 | 2,185 / 3,506 |
| the same at 0.6 of the tick | 1,005 / 1,491 | 2,288 / 4,358 |
| the same at 0.4 of the tick | | 3,594 / 7,668, with 7,743 hedges |
| | | |
| the default, on a contended host | 912 / 1,327 | 2,029 / 5,079 |
| each validator pinned to 8 cores; under attack to 4 | 849 / 1,360 | 2,220 / 6,390 |
| twice the bundle interval | | 3,465 / 6,160 |
| a gap of a tenth of the tick, a longer ACK wait and earlier syncs | | 1,660 / 2,851, at a moment of less contention |

On 16 shared cores the third row had looked like a gain of 40%. That was the neighbors' load changing between two runs.

**Affine additions with a shared inversion** summed 77 shares in 1.33 ms against 1.62 in `blst`, and in 0.69 against 0.75 for consecutive indexes. That is 1% of a round for 140 lines with foreign calls.

## Not built

| option | estimate | obstacle |
| --- | --- | --- |
| a few validators combine each settlement certificate and broadcast it | 2 ms | it adds a hop, which only one machine can afford |
| accept a notarization from f + 1 senders unverified | 1 ms | proposals would wait unread until the own step |
| prove only the lowest 30% of the own tags, at a constant pace | 2 ms | not every validator could win a round, and the proof of liveness changes |
| only some validators add digests to their READYs | 2% under attack, and 135 of the 1,390 KB that a validator sends in a round | a recipient that has lost the ACK could no longer read the READY |

## The tick differs between validators

Each validator times a signature at its start, while 119 others start. Identical runs gave one validator ticks of 181 to 285 ms, so the timeouts on one machine probably differ as much. The effect was not measured.

## The final runs

1dd91941 has the figures in [the manual](../docs/internals/performance-one-machine.md). A round under attack is cheaper than before (61 to 71 ms against 76 to 92), but **no latency improved**: the p99 is 1,458 ms against 1,122 to 1,229, and 4.1 to 4.7 s against 3.1 to 3.9 s.
The earlier runs were on another host, and not alternating with these.

Under attack the mean `admission` stage was 450 to 830 ms, and 3.7 s in the main job, whose validators used only 19 cores. It had been 2 to 64 ms in comparable runs of 9962e16a.
Three alternating runs of the [gateways' windows](fair-window.md) and their parent, on a contended host, had a mean `admission` of 518, 75 and 775 ms against 505 (cold), 18 and 334. Their p99 was lower in each pair: 3.9, 2.8 and 4.6 s against 10.4, 3.1 and 5.5 s. So they move waiting to the client, and are no regression in these runs. The main job was not compared. The main job's rate also fell in the third 5 s of all three runs, which had fsyncs of 1.2 to 2 s.
