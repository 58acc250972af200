# Bluestreak and Mysticeti beside Pelham

**Problem.** The goal is twice any peer's throughput, and we had only the peers' published figures, of other machines and transactions of 512 bytes.

**Method.** The peers are those of iotaledger/starfish at 1e42e8d, built in release mode with RocksDB. Pelham is f6776149. All ran on the machines of the [ninth cluster](cluster-runs-0.7.0.md#ninth-cluster), once for each case.
The peers have their default parameters, except that transactions are 2,048 random bytes, and emulated latency and compression are off. Every running validator generates an equal share of the load from its eighth second.
The rate is the median validator's growth of `sequenced_transactions_total` over 12 s. The latency is the median validator's `transaction_committed_latency`, which omits what was never committed.
At n = 40 the three systems ran at once on disjoint thirds of the machines, and changed thirds with each load.

Each cell is the committed rate, and the p50 / p99 in ms. Pelham's rate counts from its cold start, which costs about 3%.

| n | offered | Pelham | Bluestreak | Mysticeti |
| --- | --- | --- | --- | --- |
| 120 | 30,000 | 29,094; 352 / 549, *void* | 29,331; 564 / 1,460 | 9,829; 1,050 / 4,573 |
| 120 | 80,000 | | 30,620; 5,004 / 7,967 | 6,893; 4,064 / 7,689 |
| 120 | 150,000 for Pelham, else 160,000 | 144,888; 414 / 688 | 30,355; 6,903 / 10,406 | 8,514; 6,043 / 10,342 |
| 120, 33 stopped | 30,000 | 28,936; 369 / 602, *void* | 26,762; 909 / 4,588 | nothing in 25 s |
| 40 | 30,000 | 29,041; 309 / 471, *void* | 27,435; 529 / 1,618 | 21,710; 1,300 / 3,937 |
| 40 | 80,000 | 76,822; 330 / 498 | 47,741; 5,523 / 8,196 | 15,798; 1,559 / 6,296 |
| 40 | 160,000 | 153,689; 411 / 631 | 40,962; 10,009 / 14,583 | 37,981; 11,236 / 15,682 |

Pelham's largest banks were split at n = 40 above 30,000/s. Its 33 stopped validators follow `silent`, and their banks still pay. In the last row, three machines of each peer gave no result, for a cause that we did not find.

## Why the rates differ

Both peers send every transaction to every validator. At 30,000/s that is 490 Mbit/s into and out of each machine, where Pelham's median validator moves 118. Their machines were 80 to 90% busy once they fell behind.
**The machines favor Pelham.** Their traffic passes through user-space tunnels, so bytes cost CPU time, and they often lost much of that to their hosts. On real 10 Gbit/s links the peers' ceilings would be several times higher. The same repository has erasure-coded protocols, which we did not run.

The work differs in the other direction too. The peers order opaque bytes from a generator inside each validator. They verify no client's signature, execute nothing, make no receipt, and write without an fsync for each vote. Their load is even, and their leaders are known in advance.

## What went wrong

We stopped validators 87 to 119, as Pelham's benchmark does. The peers' leaders rotate by index, so that is their worst choice: 33 leader timeouts of 2.4 s in a row would explain Mysticeti's halt. We did not confirm that, and a spread choice was not run. So the manual gives no ratio for that cell.
Mysticeti's rate comes in bursts several seconds apart, so 12 s measure it only roughly.
