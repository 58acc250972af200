# The validator's CPU time

## Problem

At 120 validators and 30,000 transfers/s, release 0.2.0 took 0.47 cores and 24 ms of frame thread a round (41 under attack). The targets were
0.3 cores and 10 ms (15), and on one 32-core machine a p99 under 0.9 s (2 s). **All are missed.** On 120 machines of 4 cores, cad7327 took:

| case | cores | frame | service | verifier | certifier | executor | prover | log | frame ms a round | rounds/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no faults | 0.64 | 0.31 | 0.084 | 0.077 | 0.051 | 0.035 | 0.033 | 0.024 | 21 | 14.9 |
| `mixed`, `random` | 0.70 | 0.33 | 0.13 | 0.093 | 0.024 | 0.044 | 0.018 | 0.025 | 38 | 8.4 |

These are means of one run each. Release 0.2.0 had the [curve kernels](curve-kernels.md) on, which save 8 ms a round, or 0.12 cores.
All other figures here are from a 32-core AMD EPYC without AVX-512, in runs of 9 s, unless they say otherwise.

## Roofline

| work that the design requires | cores at 15 rounds/s |
| --- | --- |
| a round's tickets, shares and two certificates: 13.4 ms in the libraries | 0.20 |
| the signatures and chunks of about 3,000 bundles a second, measured as the verifier thread | 0.08 |
| the kernel: 3,475 packets a second each way, fsyncs and streams, measured as system time | 0.18 |

That is 0.46 cores before any message is decoded. So 0.3 needs fewer rounds or the kernels, and no local optimization reaches it.

## Profile

The frame thread with 120 validators on one machine, `--random-ids --tick-ms 110`, from `perf record --call-graph dwarf`:

| part | % without faults |
| --- | --- |
| `sendmsg`, `recvfrom`, `ppoll` | 19 |
| handling decoded messages, most of them ACKs and READYs | 14 |
| one ticket, two shares, the notarization | 12 |
| decoding | 10 |
| appending batches to the log and releasing them | 10 |
| AES-GCM | 8 |
| encoding, of which 2 is the growth of buffers | 5 |

Signatures are 64% of the verifier, and writes to the page cache 30% of the executor. In the first ten seconds, TLS handshakes are about a quarter of the service threads.

## Changes

| change | gain alone |
| --- | --- |
| verifier and certifier threads (e648594) | moves 0.13 cores, or 8.6 ms a round, off the frame thread, as the first table shows. It saves no CPU time |
| precomputed Miller lines, and the densest q shares (9d24a96) | combining takes 2.90 ms with exactly 77 random shares, 2.62 with a choice of 90, and 2.32 with 105. The lines were not measured alone |
| sealing packets without a copy (9598517), keeping the log buffer (0e97b29), one allocation for a peer's chunks | not measured alone. The last removes a reallocation that was 1.9% of the frame thread, and 3.0% under attack |
| sending a frame before appending verified batches (7a1cc20) | not measured alone. It reorders work, and removes none |
| no raised priority where validators share cores (ba9c995) | not measured alone. Niceness -5 on 120 frame threads had starved the clients and the gateways |
| a default tick of 110 ms in place of 80, for 120 validators on 32 cores | below |

## Tried and dropped

| option | result |
| --- | --- |
| Straus's multiscalar multiplication with shared inversions, on `blst`'s field | 1.72 to 1.74 ms for consecutive shares, 2.90 to 2.46 for random ones. That is at most 2% of a validator, for 160 lines of unaudited curve arithmetic |
| `codegen-units = 1` | 26.0 and 26.6 cores against 26.9 and 26.8, in alternating runs. Within the noise, and the build takes twice as long |
| a purge delay of 10 s in mimalloc | most faults are first touches: 12 validators had 2.4 million without any purging, and 3.1 million by default, in one overloaded run each. See also [the allocator](runtime.md#allocator) |
| a function of fixed size to interleave parity bytes, like the one that separates them | slower: the chunk root of 100 payloads took 505 to 630 us against 304 to 381 (10th percentiles, three pairs, loaded machine with AVX-512) |

A wrong guess: a profile with many calls to iterator adapters suggested poor inlining. It came from a build with `lto = "off"`, which is not the release profile.

## Why one machine regressed

A round has a fixed cost, about 32 ms for each validator on this processor, or 3.8 core-seconds in all. Rounds start as soon as the tick allows, so with a short tick they take
every core, and transfers get what is left. A backlog then grows for as long as the load lasts. The default tick had been fitted to release 0.1.0, and sat at that edge.

| build | tick ms | p50 ms | p99 ms | rounds/s |
| --- | --- | --- | --- | --- |
| cad7327 | 80 | 2,454 | 10,142 | 5.1 |
| with `--random-ids`, one codegen unit | 80 | 1,358 | 8,114 | 5.7 |
| the same, two runs | 110 | 971, 993 | 1,481, 1,331 | 4.4 |
| with `--random-ids`, three runs | 110 | 975, 1,170, 968 | 1,624, 2,232, 1,435 | 4.1 to 4.4 |
| the same under `mixed` with `random` | 110 | 4,168 | 10,314 | 2.2 |

The runs after the first had the Straus multiplication. The tick now has a term for the n² ACKs and READYs, which changes small clusters by about 1%.
Under attack the machine is still too small: the verifier and service threads rise from 5.5 to 8.5 cores. That run had a flooding bank, and 2,461 hedges for 4,120 bundles.

The first run on a fresh virtual machine is not comparable. It had p99 10.8 s at a tick of 110, with 12.4 cores in the kernel instead of 7.3, and release 0.1.0 had 7.1 s
in that position. Clearing new pages, which the host must back, was 13% of a second run's samples.

With `--watchers 120` and a tick of 80, one run certified only 2,727 transfers/s. Its cause was not isolated. With 61 watchers, 15,000/s and a tick of 150, p99 was 2.1 s.

## High rates

With 7 validators, 400,000 transfers/s, `--random-ids` and payloads of 64 bytes, p99 was 223 ms. Each validator took 1.34 cores:

| thread | cores | at 1,000,000/s, if all of it scales |
| --- | --- | --- |
| frame | 0.37 | 0.92 |
| service (a pool) | 0.32 | 0.80 |
| executor | 0.20 | 0.49 |
| ID look-up (three) | 0.15 | 0.38 |
| background, verifier | 0.07 each | 0.17 each |

On 120 machines with 2 KB payloads, offered 400,000/s, the frame thread took 0.50 cores and the executor 0.28, of 1.43. Clients limited that run to less than the offered rate, so those
two threads would saturate first, at about 1,000,000/s. Neither was changed. The next steps are to encode log records on the verifier thread, and to write the history from the background thread.

## MTU 1500

With 13 validators on a loopback interface of that MTU, 1% loss to every validator, 15 ms links, `mixed` with `random` and 3,000 transfers/s, cad7327 had p99 1,028 ms,
and 1,106 ms for payloads, on a loaded machine. No transfer was late. Loopback drops whole segmentation batches, so losses are burstier than on a wire.

## 240 validators

Only function was checked. On a loaded machine, 240 processes with `--tick-ms 1000 --rate 50 --duration 4 --single-debtor` certified all 200 transfers and passed every check.
In the simulator, without costs, `random.json` with 20 silenced and packets of 1,400 bytes had p99 540 ms over 48 rounds of one seed.
