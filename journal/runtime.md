# The validator process: allocator and threads

All figures are from one 32-core virtual machine that other jobs were overloading (load average 90 to 450), so only large
differences and counts mean much. The workload was

    pelham-bench run --validators 24 --rate 20000 --duration 8 --tick-ms 60 --client-threads 2

## Allocator

**Problem.** Frames, chunks and erasure buffers are large, short-lived and often freed on another thread. A microbenchmark had
shown glibc's heap trimming raising the cost of encoding 50 KB from 60 to 280 us, through page faults. The plan was to take
mimalloc with its defaults and move on.

**Measured.** Three alternating runs each. CPU is in cores for all 24 validators, RSS is the median validator's peak, and page
faults are for the whole run.

| allocator | CPU | of which kernel | RSS, MiB | page faults, thousands | p99, ms |
| --- | --- | --- | --- | --- | --- |
| glibc | 3.44, 2.96, 2.77 | 1.19, 0.96, 0.80 | 95, 98, 100 | 624, 642, 655 | 579, 585, 674 |
| mimalloc 3, defaults | 5.72, 4.84, 4.68 | 3.95, 3.19, 3.09 | 233, 267, 286 | 135, 196, 237 | 926, 1884, 2374 |
| mimalloc 3, purge delay 10 s | 5.26, 5.12, 4.99 | 3.53, 3.57, 3.47 | 279, 330, 297 | 41, 77, 73 | 1722, 3574, 3002 |
| mimalloc 3, no huge pages | 3.11, 2.78, 2.82 | 1.06, 0.88, 0.88 | 114, 119, 118 | 829, 865, 867 | 552, 618, 618 |

**Wrong guesses.**

- That mimalloc's defaults are a free gain. It asks for transparent huge pages, which gave a quarter of the page faults, but over
  three times the kernel time and twice the memory. Turning them off is worth 1.9 to 2.6 cores by itself. The likely cause,
  which was not profiled, is that each fault zeroes 2 MiB that the hypervisor must also back, in many small processes.
- That purging and faulting the same pages again was that cost. A longer purge delay removed two thirds of the remaining faults
  and none of the kernel time.
- That trimming matters as much in a process as in the microbenchmark. One run of glibc with trimming off used 2.53 cores and
  572,000 faults, beside 2.45 and 600,000 with it on.

**Choice,** since [replaced](huge-pages.md). mimalloc with the `no_thp` feature. Against glibc it is a tie within this noise: 5% less CPU on average, and 20% more
memory. It stays because its behavior does not depend on the host's C library. A second series with the feature itself, rather than
the equivalent environment variable, gave 0.68 and 0.77 cores of kernel time, and was abandoned when the machine's load made
rounds take seconds.

## The frame thread waits for nothing but its own fsync

These were decided by reasoning, and not measured one by one.

| work | where | why |
| --- | --- | --- |
| ticket proofs | a prover thread, 3 rounds ahead | it is woken after the burst, so it cannot take the core in the middle of one. A jump in rounds wastes at most 3 proofs, and costs one on the frame thread |
| log lines | a writer thread, lossy beyond 1,024 lines | the first version wrote to standard error directly, so a stalled journal would have stalled consensus |
| encoding | once for all peers | a batch's instructions are also encoded once, although each peer's message has other chunks |
| wake-ups | only when the input queue or the bundle queue was empty | the mesh also waits an eighth of a tick between drains |
| status | a snapshot every 100 ms | a scrape takes no lock that the frame thread holds for long |

## Processes that cannot outlive their parent

A pipe whose end of file stops the child fails for a child that is paused, which is exactly what the attacker does. The
parent-death signal with SIGKILL works for it, but fires when the forking *thread* exits, so one permanent thread forks all children.
