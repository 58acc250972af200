# Admitting batches when 33 authors flood

## Problem

A Byzantine bank can sign valid junk. With one full batch a round from each of 33 authors, every
validator would verify, fsync and execute several times the honest load.

## Options

| option | verdict |
| --- | --- |
| only a limit on each batch | the limit must allow a large bank's bursts, so 33 times the limit is far above capacity |
| a limit on each block | a Byzantine proposer includes everything in 30% of rounds, and the ACK work is already done |
| shrink limits when rounds are slow | the attacker controls how slow rounds are |
| one token bucket of 10 full batches a tick at each validator, lightest author first | the first design, replaced |
| a token bucket for each author, refilled at a max-min fair rate | chosen |

All runs below have 120 validators on one 32-core machine, 33 Byzantine, under `alternate`, for 12 or 15 s. The
machine was shared with builds, and its hypervisor took 0 to 49% of the CPU time. One binary's p99 varied by a
factor of two or more, so only large differences mean much. Other changes landed between the commits.

## Why the single bucket failed

It admitted 158,000 weight units a second on one machine and 1.6 million on separate ones. Validators spent it on
different batches, and fetched junk that was waiting in their own inbox. Under `flood` at 5,000/s the disk wrote
950 MB/s and read 190. In a run with 32% steal time, 19% of all samples were in the kernel's page clearing,
probably because the host had to supply the pages. Decoding instructions took 0.6%.

## A fair rate for each author

Clients send a gateway at most 2,200 a second until they use all gateways. So high honest load shows as many
heavy authors, and the demand of all but the f heaviest can scale the capacity with no setting.

| `flood`, 5,000/s | flooders that obey the window | p99, ms | steal |
| --- | --- | --- | --- |
| single bucket (ba274ad) | none | 14,688; 2,112 | 32%; 1% |
| fair rate alone (5acfedd) | 20% | 1,736 | 5% |
| the same | all | 1,696; 9,314 (disk saturated) | 7%; 5% |
| with overload reports (9149d21) | 75% | 876; 1,492 (1 transfer unanswered) | 0%; 3% |
| with the final capacity (67ab6d2) | 75% | 2,540; 1,708 | 4%; 3% |
| with the signal for slow rounds (48f4572) | 75% | 1,147; 1,504; 1,040 | 0%; 1%; 0% |

No overload was reported in the last row's runs, so its difference from the row before is the machine's. Flooders
that obey the window are the stronger attack: all of their junk is stored and executed.

**The floor is inherent.** 33 authors at the rate of one busy honest gateway look like 30,000 transfers/s. A budget
that admits less delays honest load. Only clients that spread over more gateways would lower it.

**The first formula was wrong in both directions.** It gave all authors 4 times the trusted demand, and at least
100,000. On 120 two-core machines at 30,000/s, `flood` then wrote 15 to 17 MB/s on each validator and p99 was
11 s. Under `mixed` with `random`, clients crowded onto a few gateways, which lowered the trusted demand, and
batches of gateways with 4,000 to 6,000 a second waited. (The overload reports may have caused that instead.) Now
the f heaviest authors get 1.5 times the trusted demand, with a floor that grows with `max_batch_weight`.

## Adapting to what validators sustain

The first version cut the capacity when the validator's own executor was behind. That is backwards: an honest batch
needs all 77 reachable honest ACKs and junk needs 44, so a validator that is catching up would delay only honest
authors. Validators now report overload, and follow the majority.

To slow the disk, `dd` loops wrote to it beside the cluster. Each pair is one binary.

| case | limit on busy time | p99 with reports, ms | without |
| --- | --- | --- | --- |
| `flood`, 5,000/s, 4 writers | 60% | 2,959 (2% steal) | 12,722 (11% steal) |
| `flood`, 5,000/s, 3 writers | 70% | 2,173 | 2,458 |
| `mixed`, 30,000/s, 1 writer | 60% | 1,518 | 1,074 |
| 40 validators, 120,000/s offered, no faults | 60% | 12,812 (51,800/s) | 12,993 (45,500/s) |

With 3 writers and only the signal for slow rounds, nothing was reported and p99 was 4,147 ms: at 2.3 rounds a
second the flooders stayed under the fair rate.

A healthy run at 30,000/s is up to 59% busy, so 60% throttled honest gateways and the limit is 70%. One run of the
third row at 70% still reported overload, and had p99 1,965 ms. The reports guard against collapse, and cost
latency near the limit.

On separate machines the flood slowed rounds to 0.5 s while the frame thread was busy for under a third of the time, so the
network was the likely limit. Slow rounds alone cannot be the signal, because the attacker causes them. They count
only while over f / 2 authors wait for tokens. A flood that stays just under the fair rate evades this signal.

Halving every author's rate was not enough on separate machines: `flood` at 30,000/s still had p99 6.4 s, 3 rounds
a second and 20,000 hedges, with two honest machines at 25 to 45% steal time. A deeper cut for all would delay honest
gateways and cause more hedges. So all authors now lose at most a quarter, and backlogged ones up to 85% of the rest.
The tables above predate that change (9094ecf), which was not measured on separate machines. With it, one machine
had p99 1,137 and 1,047 ms under `flood` at 5,000/s, and 967 ms under `mixed` at 30,000/s, all without steal time.

One run on one machine with `--max-batch-weight 4096`, four times its default, and with the busy signal switched
off, stopped certifying after about 8 s and did not finish its checks within 100 s. That was 48f4572, and the cause was not
established. On 9094ecf, with the signal on, the same case had p99 2,380 ms.

## Not built: ignoring an author that exceeds the window

A receiver cannot prove the excess after a lost session or the author's restart. A penalty would also only turn the
flooder into one that obeys the window, and its datagrams would arrive anyway.

## The default batch weight

It was 8,192, chosen for the highest throughput. On 120 two-core machines under `mixed`, three flooders
then made up about 40% of the bytes that a validator received (by calculation: 3 x 530 KB a round), and
a validator that returns from a cut-off must read its backlog before it can vote. The bucket cannot help,
because the bytes have already arrived. [separate-machines.md](separate-machines.md) has both settings' runs.

## Chunk repair made overload permanent

Repair took up to half a core when the ledger's rate was low, and its estimate of the rate halved each
second. Overload lowered the rate, repair took that for idleness, and opened 34 TLS connections for each
reconstruction. One machine, 30,000/s for 15 s, `split` with `alternate` at 150 ms:

| repair's load estimate | certified | service threads |
| --- | --- | --- |
| starts at 0, halves each second | 139,000 of 450,000 | 44% of all CPU samples |
| starts high, falls 15% a second | all, p99 1,271 ms | 7% |

Another benchmark shared the machine during the first run, which made it worse, so the table
overstates this change's own gain.

That was not enough. At 5,000/s the share was 4%, and it rose to 50% once the load stopped, on each of
120 validators that share 32 cores. Under `equivocate` with `alternate` the disk served 33,000 chunk reads
a second and reads timed out. The mistake was to treat all missing chunks alike. A validator that merely
missed a batch is not among its q holders, so only one that lost its disk now repairs quickly.
