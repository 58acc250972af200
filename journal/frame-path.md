# The fixed cost of a round

Supersedes the profile and the roofline of [the validator's CPU time](validator-cpu.md).

## Problem

A validator of 120 sends 242 packets and receives 1,350 messages in a round, whatever the load. Where validators share cores, each runs too rarely to keep anything in its caches.
So no function dominates: the cost is the number of cache lines that a packet touches, and of the threads that wake up.

## Profile

Milliseconds of the frame thread for each validator and round, without page faults, curve arithmetic, batches and ACKs. `perf record -e cpu-clock -g` on 16 cores of a shared Xeon with AVX-512,
120 validators, 10,000 to 12,000 transfers/s, a build without LTO. These are single runs, which vary by about 15%. The floors are estimates for warm caches on a faster processor.

| part | 61e9c1db | status in headers, shared messages | and prefetches, `ring`, deferred proposals | and `SCHED_BATCH` | floor |
| --- | --- | --- | --- | --- | --- |
| UDP system calls | 2.8 | 1.7 | 1.6 | 1.3 | 1.0 |
| the benchmark's nftables rules | 0.4 | 0.2 | 0.1 | 0.1 | |
| AES-GCM | 1.1 | 0.8 | 0.6 | 0.5 | 0.5 |
| links and frame loop | 4.5 | 2.7 | 2.3 | 1.9 | 0.8 |
| encoding and decoding | 1.3 | 1.0 | 1.1 | 0.8 | 0.5 |
| consensus, statements, polls | 2.6 | 2.2 | 1.8 | 1.6 | 0.8 |
| sleeps and wake-ups | 0.8 | 0.8 | 0.8 | 0.5 | 0.5 |
| total | 13.5 | 9.3 | 8.2 | 6.8 | 4.1 |

The links miss twice their floor. No part of them is above 0.2 ms.

## Changes

"Quiet" is a quiet machine of 32 cores without AVX-512, with 120 validators, the release profile and runs of 10 s.

| change | gain alone |
| --- | --- |
| [the status in packet headers](status-in-packet-headers.md), with the next three rows | quiet, 30,000/s, a tick of at least 110 ms: 76.0 and 75.4 ms a round against 62.0 and 61.5, and p99 4.9 and 3.5 s against 2.2 and 2.3. The first pair, on cold memory, had 88.4 against 76.9. The service threads fell from 11.4 to 6.2 ms |
| each message stored once, with a bit for each link, and one record for each packet | links and frame loop 3.9 to 2.9 ms, quiet |
| no epoll for the shared socket, and no IP identifier | UDP 3.7 to 3.1 ms, quiet |
| a firewall set gets its rule with its first element | 0.5 to 0.3 ms, quiet. The traffic counters remain |
| prefetching a link's state, during the previous send or the decryption | links 2.3 to 1.9 ms, with a shortcut in the search for lost messages |
| hashing and indexing only the lowest proposals | consensus 1.0 to 0.7 ms |
| `ring` in place of `aws-lc`, which has VAES only with AVX-512 | 16 KB take 2.2 against 4.1 us without AVX-512, and 2.1 against 1.6 with it. Its key is inline, so it can be prefetched. AES-GCM 2.3 to 1.2 ms, quiet |
| `SCHED_BATCH` where validators share cores | quiet, `mixed` and `random` at 15,000/s: 69.7 and 67.4 ms a round against 61.8 and 60.9, and p50 1,706 and 1,613 ms against 1,509 and 1,506. An overloaded pair without faults was worse, 63.8 against 67.1. On the shared Xeon it had 35.1 against 27.3 without faults, and 48.5 against 61.3 under attack |
| a bitmap of delivered ids, and one number for the unsent messages | the searches that they replace took 0.4 ms under attack. Not measured alone |

## What failed

- **`ring` first gained nothing on the quiet machine.** It seals only in place, so each packet was copied into the batch, and `memmove` rose from 0.6 to 1.8 ms. The Xeon did not show that.
  The two buffers were 29 bytes out of alignment, which is a known slow case of `rep movsb` on Zen 3; that cause was not verified. A packet is now sealed where it was built, and `sendmsg` gathers the parts. The quiet machine has not run that.
- **`crossbeam-channel` for the ID look-ups,** so that a job wakes one thread and not two. Its receiver yields before it blocks: 65 switches a second against 48.
- **A drain interval of a quarter tick** gave 9.6 ms against 10.4, within the noise. It also delays the vote that need not wait for the tick.
- **Only urgent repeats from a validator that is paused repeatedly.** In the simulator, with 36 validators and three seeds, rounds took 153 ms against 160 with turns of 15 ms, but 155 against 145 with turns of 50 ms.

## Not built

| option | reason |
| --- | --- |
| one mesh message for each frame | The work for each message is now about 0.4 ms a round. A frame's messages have different lifetimes, so a lagging link would repeat outdated ones |
| keeping proposals as bytes | Their decoding takes 0.3 ms, and a copy would remain |
| a shorter drain interval on separate machines | It would save a step about 1 ms. A pass of the loop costs up to 0.1 ms there, and the [tick](adaptive-tick.md) follows that time |
