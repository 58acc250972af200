# What an overload does, by its bottleneck

The target: at 2 and 10 times the capacity, 90% of it settles in every 5 s, admitted transfers have a p99 under 2 s, and the rest is refused within 100 ms. [Another entry](bug-connector-backlog.md) covers a connector's CPU time.

Real processes on 6 cores of a busy machine, with the [commands of the manual](../docs/internals/measurements.md#overload) and a surge of 7 s. *Before* is d62e5c3a, and *after* cc50f7f5, without LTO.

| bottleneck | interface | offered a second | worst 5 s | p99 of the admitted, ms | refusals over 100 ms |
| --- | --- | --- | --- | --- | --- |
| batch weight | library, after | 10,000; 48,000 | 7,097; 7,305 | 1,589; 1,712 | |
| | pacs.008, before, four runs | 10,000 | 4,948-5,400 | 1,491-1,647 | none |
| | after, four runs | 10,000 | 3,861-4,051 | 1,507-1,696 | none |
| | before, two runs | 48,000 | 5,115-5,177 | 1,827-**2,130** | **8-20%** |
| | after, two runs | 48,000 | 3,573-3,778 | **2,196-2,392** | **22-24%** |
| the CPU time of 13 validators, from 13 banks | library, after | 300,000 | 25,913 | **3,539** | |

The capacity for pacs.008 fell because each now takes three entries in place of two. It was 3,928/s with the connector's change reverted, and 5,202/s with that change but before the third entry. At 48,000/s the callers and the connector shared the validators' cores.

## Many banks: not only the onset

In the last row the median stayed at 1.7 to 2.3 s for the first 6 s of the surge. Gateways [grant](fair-window.md) 60,000 transfers whatever the network certifies, because they assume 50,000/s. At 28,000/s those take 2.1 s.
The simulator agrees. With executors that handle a weight of 50,000 a second and a tenfold load, the p99 was 1,751 to 1,990 ms with 6 banks, 2,576 to 2,675 with 13, and 2,167 with 22, whose median was 1,808.

**Not fixed.** That floor lets the peak load pass an attack, which also lowers the certified rate and raises the latency. A smaller grant needs evidence that an attack cannot cause, such as a lasting backlog in most gateways' executors.
That would not cover validators whose other threads lack CPU time, and it needs a run on separate machines under attack, so it was not built.

The same ambiguity keeps [a large debtor at the default rate](settling-flood.md) while rounds are slow: a window that followed the shortest recent certificate would also widen for a flood during an attack.
