# Tuning on 120 separate machines

All runs: 120 virtual machines in three sites 30 ms apart, 30,000 transfers/s unless stated, one run each.
Their traffic goes through user-space tunnels that take about half a core of each two-core machine, and
some hosts steal up to half of a machine's CPU time. Differences under about 15% are noise.

## The slowest honest machine sets the pace

Without faults a round took 80 ms. With 33 silent validators and `alternate` it took 260 ms, though no
machine was saturated. We logged the time of every step on every validator. The 77th sender was nearly
always one of the same five machines, which had 30-47% CPU steal. With no spare validator, such a machine
is an eleventh silenced one.

We first suspected page faults from the allocator returning memory. Turning that off
(`MIMALLOC_PURGE_DELAY=-1`) changed nothing: p99 1,760 against 1,580 ms, with the same machines stolen from.
Later runs on that cluster left out the nine machines with the most steal.

## Changes

| run | change | strategy, attacker | seconds | p50 | p99 | max, ms | rounds/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | | none | 20 | 387 | 528 | 800 | 12.4 |
| 2 | tick 45 ms instead of 25 | none | 15 | 475 | 648 | 927 | 9.6 |
| 3 | | mixed, alternate | 25 | 1,449 | 17,465 | 25,281 | 3.7 |
| 4 | [repeated IDs](repeated-ids.md) bounded | mixed, alternate | 18 | 1,046 | 1,793 | 4,571 | 4.6 |
| 5 | | silent, alternate | 18 | 1,119 | 2,966 | 3,861 | 3.8 |
| 6 | grace period capped; first client window | silent, alternate | 18 | 827 | 1,580 | 2,892 | 6.2 |
| 7 | allocator keeps memory | mixed, alternate | 18 | 1,004 | 2,035 | 6,767 | 5.2 |
| 8 | nine machines replaced; one missed the start | mixed, alternate | 30 | 757 | 3,113 | 4,936 | 6.9 |
| 9 | | mixed, traffic | 30 | 1,226 | 2,365 | 16,319 | 4.5 |
| 10 | wait for the header share; fewer bundles; [no hedge cascade](overload.md) | mixed, traffic | 30 | 1,177 | 1,880 | 3,613 | 4.4 |
| 11 | batch weight 2,560 instead of 8,192 | mixed, traffic | 30 | 1,192 | 1,842 | 5,227 | 4.6 |

Runs 6 and 10 each hold more than one change, so those gains are not separated. Run 9 lost its auditing
machine to a timeout, and run 11 ended with 17 transfers unanswered after a drain of 4 s.

**The grace period.** It started at the q-th proposal. Under full attack that is already the last honest one,
so every round waited 27 ms for nothing. It now also ends a round trip and a tick after the own proposal, by
which time every honest peer has answered it. In the step logs the median vote followed the median proposal
by about 58 ms instead of 90.

**The header share.** The last finalize vote and the last proposal arrive in the same frames. The vote left a
few milliseconds before execution ended, so the share waited a whole step. A step now waits up to half a step for
the executor. We expected 110 ms from this, and p50 fell by 50.

**The batch weight** was a wrong guess. We expected junk batches to dominate the time to rejoin, but rounds
were as long at 2,560 as at 8,192. An attacker that moves every 150 ms sets the pace itself: each group needs a
probe, its backlog, an fsync and a send, about 100 ms, before it counts. Since 2,560 capped throughput at 470,000/s,
the default is 4,096.

## Not tried

- Propose on q + f ACKs without waiting for READYs. It would save a step without faults and nothing under attack.

Two other ideas from this list were built later: [early header shares](early-header-shares.md) and [bundle timing](bundle-timing.md).

## Mistakes in the method

Back-to-back runs shared their keys. One machine that finished early started the next run's validator, joined the
old ledger, and carried a valid notarization of round 200 into the new one, which then had no blocks to fetch.
Three runs were lost before the script waited for every machine.

## The three-minute runs, and the miss

With commit e5decdc, `mixed` and `split` under `traffic` had p99 1,756 and 1,574 ms. `mixed` under `alternate` had
2,980 ms, with a worst window of 17,400/s, although shorter runs of it had reached about 1 s in most seconds.

One honest machine had 420 s of CPU steal in the 520 s that included that run, 14 times the median. To test that
explanation we replaced the ten machines with the most steal and kept the keys and the seed. p99 was 3,367 ms, and the
worst window 11,500/s. Steal had moved: another honest machine now lost 22-52% in each 20 s, and the two slowest windows
were its two worst. The two runs' median latencies per second have a correlation of 0.04, so the slow periods do not follow
the attack schedule. We did not run it a third time.

That points at the hosts, but two things keep it from being the whole answer. `traffic` passed on the same machines
minutes before and after. And only `alternate` holds a group for seconds, after which ten validators that every step needs
fetch up to 24 blocks at once and hash and fsync them on their frame threads. `mixed` doubles those bytes with junk.

Next: log the steps of a long `alternate` run and see whether the 77th sender is a rejoined validator. If so, verify and
write fetched batches off the frame thread, or shrink the fetch window while the validator is voting. Under `traffic` a
starved machine may matter less because the attacker often silences it anyway.

## The ceiling

On four-core machines 450,000/s had p99 991 ms, with a batch weight of 2,560. The run at 550,000/s missed its start time and
was not repeated. At 680,000/s and 1,200,000/s, with weight 4,096, hedges were 30% of bundles and the service threads' CPU
nearly tripled, so wasted copies are the first thing to remove. Under `mixed` with `alternate`, 200,000/s fell behind after 6 s
(p99 12 s), before the client's per-gateway limit existed; 100,000/s had p99 1,014 ms after it.

## MTU 1500 with 1% loss

The run without faults missed its start time. Under `mixed` with `alternate`, p99 was 6,070 ms and nothing was certified in the
worst 5 s; p99 was 5-8 s for transfers of the first seven seconds and 1.4-3.5 s after ten. With no spare validator every step needs all
5,852 links, so at 1% loss nearly every step waits for a retransmission. That is an explanation, not a measurement.

## The miss explained

We logged each validator's steps, and each bundle's history in the client. Both earlier suspects were real but secondary. Two
machines with 33-41% steal accounted for a third of the time by which the 77th sender trailed the median, but no round took over 440 ms.
Shrinking the fetch window changed nothing. The slow transfers were in batches that never got q ACKs: their author had been cut off
just after its burst, and the ten that rejoined could get their chunks from nobody else. The client had been told "disseminated", and
waited 1 to 2 s before it hedged. We had been looking for slow rounds. One log line per bundle showed the cause at once.

| commit | what it added | `mixed`, `alternate`: p50 / p99 ms | `mixed`, moving | no faults |
| --- | --- | --- | --- | --- |
| ba274ad | | 790 / 1,661 | 988 / 1,476 | 388 / 538 |
| 4b4ed50 | [availability reports](availability-reports.md), [early shares](early-header-shares.md), [admission](admission.md), [rejoining](rejoining.md), shorter grace | 717 / 1,281 | 864 / 1,613 | 304 / 492 |
| e184fd7 | [backlog wait](step-timing.md), and clients no longer flee to never-silenced Byzantine gateways | 460 / 926 | 720 / 1,125 | 280 / 425 |
| the same, sealing with the proposal | | 476 / 901 | 724 / 1,164 | 300 / 378 |

The first three rows ran on different machines, for 12 to 50 s, so they show the trend and not each gain. The linked files measure the gains alone.
[Parity packets](packet-loss.md) took the run with MTU 1500 and 1% loss from p99 6,070 to 1,700 ms, together with the changes above.

`flood` at 30,000/s collapsed on these machines three times while it passed on one machine, with p99 10.8, 11.5 and 6.4 s. A budget that was a multiple of the honest
demand admitted several times the honest entries. Only a deep cut of backlogged authors, triggered by slow rounds, brought it to 1,287 ms.

## The block cache and the ceiling

At 600,000/s and above, and once at 300,000/s on machines that had just started, throughput fell to between 250,000 and 400,000/s and stayed there. Service threads
took 0.4 to 0.7 cores. We had blamed the hedges' wasted copies. A profile showed block hashing instead. The cache of recent blocks held 16 MiB,
which is two blocks at that rate, so every hedge of an executed bundle made its gateway rebuild a block from the log. That delayed its other
clients, which hedged in turn. The cache now holds at least 24 blocks, up to 256 MiB. These are single runs on the same machines:

| offered | cache | certified/s | p99 ms | hedges | service threads, cores | memory MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 600,000/s | 16 MiB | 396,000 | 15,622 | 92,513 | 0.54 | 1,361 |
| | 24 blocks | 576,000 | 1,027 | 1,179 | 0.16 | 1,480 |
| 1,200,000/s | 16 MiB | 392,000 | | 78,125 | 0.68 | 1,795 |
| | 24 blocks | 454,000 | | 41,526 | 0.22 | 1,816 |
| 250,000/s, `mixed`, `alternate` | 16 MiB | 240,000 | 1,449 | 5,445 | 0.13 | 1,075 |
| | 24 blocks | 233,000 | 1,814 | 2,619 | 0.11 | 1,259 |

The last run was worse, with two honest machines above 30% steal against none before. The collapse at 300,000/s did not recur, but the machines
were warm by then, so a cold start at that rate is untested with the larger cache. Runs now have their own keys, so that they cannot mix.
