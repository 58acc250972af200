# Staggering chunk repair on one machine

## Problem

With 120 validators on one 32-core machine, `mixed` and `traffic` at 30,000/s certified 2,000 to 15,000/s. Service threads took 5 to 6 cores, against 3 in
release 0.1.0, and validators held 17,000 TCP connections within 6 s of load, against 2,700. A withheld batch makes many validators start a routine repair
at once. The rate limit applies only after the first step, which reads from at least 34 holders.

## Options

Single runs. Other jobs took a varying part of the machine, and throughput follows the cores that were left, so only the service threads' column is a stable result.

| option | validators' cores | of which service threads | certified/s |
| --- | --- | --- | --- |
| before | 20.3, 23.0, 25.4 | 5.8, 5.3, 5.9 | 2,035, 6,814, 15,206 |
| a tick of 90 ms | 21.8 | 6.3 | 6,627 |
| no repair, as an experiment | 25.4 | 3.7 | 21,386 |
| no repair, and an eighth of the budgets for peers' requests | 20.7 | 3.4 | 8,843 |
| **four routine steps a second on the whole machine** | 19.5, 19.7, 21.6, 24.2, 24.5 | 2.9, 3.1, 3.3, 3.8, 3.6 | 10,770, 8,625, 11,714, 19,263, 17,848 |

The limit applies to 64 or more validators on loopback addresses. Each of 120 then repairs one step in 30 s. No guarantee depends on those chunks,
and repair after a lost disk is not limited.

## Left

- The rate is still [far below that of release 0.1.0](one-machine-figures.md#release-020), and latency is worse without faults too. The profile is flat:
  the frame threads' `sendmsg` took 6% of the machine, page faults 6%, and no function over 3%.
- A tick of 80 ms gave a lower p99 without faults in one run. The default of 60 ms dates from the ordered mesh, and should be measured again on an idle machine.
- In the run with a tick of 90 ms, 3 of 300,000 transfers had no answer 60 s after the load. The cause was not found.
