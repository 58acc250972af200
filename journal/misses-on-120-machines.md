# Late transfers that only 120 machines showed (open)

**Found by** the benchmark runs of [0.3.0](figures-0.3.0.md), on 120 virtual machines. None were available afterwards, so no case below can be called fixed.

| case | how it showed | what was tried |
| --- | --- | --- |
| rotating pauses | 16,184 transfers/s and a p99 of 2.3 s, in one of two runs | A model tester looked for a regression with 40 validators on one machine, 4 silent and 10 paused. Three runs of 99a9f91 had a p99 of 426 to 453 ms and over 27,800/s, against 559 to 595 ms for 83439dc. It did not show, and nothing was changed for it |
| cut-offs, an MTU of 1,500 and 1% loss | the largest debtor stayed behind, with a p99 of 11.7 s | Three possible causes are fixed: [reads of a backlog](backlog-reads.md), [dropped large packets](path-mtu-black-hole.md) and [the wait of 6 s](copy-debt-of-lost-bundles.md). The case was not run again, on one machine either. The [likely cause](large-banks.md), a tunnel near its limit in packets, is unchanged |
| a large bank on 2 cores | it fell seconds behind | Nothing. Its machine has no reserve |

**Test.** None: CI has one machine.
