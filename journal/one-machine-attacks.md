# Attacks on one machine

## Problem

With 120 validators on 32 cores at 30,000 transfers/s, `silent` and `split` met the 2 s limit and
`mixed` did not: p99 was 4 to 11 s, worst in the first seconds.

The machine was shared with builds and other clusters, which took 2 to 10 cores even from a run at
the highest scheduler priority. Five runs of one binary gave p99 from 1.6 to 8.9 s, so only counts
and large differences mean much. All runs have 33 Byzantine and 10 silenced validators.

## Cause: chunk repair opened 12,000 connections

The first 3 s of a profile had TLS handshakes and Reed-Solomon decoding on the service threads, although
no client was reading payloads. The kernel's counters showed 26,000 accepted connections, against
14,000 with repair switched off, of which about 11,500 precede the load.

A withheld batch makes dozens of validators repair at the same moment. Its author does not serve the
payloads, so each of them reconstructs, and with Byzantine and silenced sources that takes about 100
new connections. The pacing counted requests but not handshakes, and it waited *after* a step, so
the first step was free on every validator.

| `mixed` at 30,000/s | attacker | seconds | p99, ms | worst 5 s | service threads, cores |
| --- | --- | --- | --- | --- | --- |
| before | `traffic` | 15 | 11,272 | 4,445 | 6.1 |
| before | `alternate` | 15, 15, 12 | 7,242; 6,115; 4,151 | 14,310; 12,662; 16,082 | 5.7; 5.5; 5.5 |
| no repair | `alternate` | 12 | 2,070; 1,345 | 22,689; 23,225 | 2.8; 2.4 |
| no repair, no purging by the allocator | `alternate` | 12 | 1,099; 1,329 | 26,347; 22,869 | 2.5; 2.4 |
| connections paid for in advance | `traffic` | 25 | 1,875 | 21,156 | 2.9 |
| the same, under `strace` and beside 8 busy cores | `traffic` | 20 | 8,897 | 17,760 | 3.2 |
| the same | `alternate` | 10 | 1,615; 6,062; 4,284; 2,284 | 24,926; 16,437; 15,606; 21,539 | 2.9; 3.4; 3.4; 3.1 |

One run of `split` with `alternate` before the fix, at a load average of 110, got 17.4 cores and had p99 4,231 ms.

**Choice.** A reconstruction first waits for 9 ms of its CPU share for each source without a
connection, times a factor that differs between validators. By itself that saves 2.5 to 3 cores.

That was not enough at *low* load, where repair's share rose toward half a core on each of 120
validators. At 5,000/s under `equivocate`, p99 was 5,579 ms, 148 transfers were unanswered, and most of
the sampled reads timed out, which the benchmark reports as violations. A `withhold` run had not
finished after 137 s. Only a validator that has lost its disk now gets the large share. The next
runs, of 10 s with `alternate`:

| strategy at 5,000/s | p99, ms | worst bank, ms | other cores |
| --- | --- | --- | --- |
| `equivocate` | 1,457 | 2,400 | 2.0 |
| `withhold` | 1,070 | 2,269 | 3.9 |
| `bad-shares` | 1,446 | 1,726 | 4.6 |
| `flood` | 2,861 | 3,146 | 6.6 |

## Wrong guesses, and what was left alone

- **The allocator's purging.** The first pair of runs suggested a factor of two. The second pair was
  equal, so the first was noise.
- **Writing the log ahead of the sync.** All validators write 0.6 to 1.7 MB in the same step, to one
  disk with one queue. On a loaded run `pwrite` and `fdatasync` took 40 and 56 ms at the 90th
  percentile, with the disk over 90% busy at 750 MB/s. A variant wrote complete pages while it waited
  for the next step. Alternating runs gave p99 932 and 1,642 ms with it, and 1,661 and 1,259 ms
  without. I/O wait fell from 12-14% to 8-11%. That is no demonstrated gain, so it was not kept.
- **Finding bad shares one by one** costs 6 cores while all 33 members of `bad-shares` start, and p99
  stays under 2 s. Bisection was not built.
- **The flood's budget.** In `mixed` the junk adds 14% to the ledger's entries. Under `flood` it fills the
  budget of 158,000 weight units a second, which is 10 MB/s for each validator and 1.2 GB/s for the
  one disk. The budget is a multiple of `max_batch_weight`, which is already at its minimum here. A
  lower multiple would cap honest throughput on separate machines. A genesis parameter of its own
  should solve it, and was not built. The final run of `flood`, while the hypervisor was taking CPU
  time, had p99 18.8 s, with 5.2 cores on service threads and 3.7 on executors. It was not profiled.

## The collapse in 60 s runs

All four 60 s runs of `mixed` at 30,000/s collapsed, after 49, 55, 50 and 25 s; a fifth was stopped
at its start. [The attack tables](attack-tables.md) have their figures. Before the collapse most
seconds had p99 of 0.7 to 1.8 s.

The first guess was the ID index, whose first large merges start at about 48 s. Against it, the run
without faults passed those merges with p99 under 700 ms, and the last collapse began at 25 s. In the
two monitored runs steal time rose from under 6% to 14-39% at the onset, and writes fell from 700 MB/s
to as little as 230. Dropping the guest's page cache first did not help. The host's write cache is the
likely limit, unconfirmed. Writing fewer bytes would be the remedy: a validator logs about 5.5 MB/s.
The 30 s runs were made after this finding, to stay under that limit. `split` and `silent` with
`traffic` still missed, with up to 9% and 17% steal time. Whether that attacker or the host was the
cause was not separated. The first `timing-leak` run was cut to 15 s and was not significant, so it was
repeated at the script's 30 s.

## The size leak

On a capture of 143 rounds under `mixed`, the attacker found 91.0% and its best detector 93.8%. In 6 of
that detector's 7 wrong rankings the proposer was 11th to 14th, behind far larger frames.

| detector, on that capture | found |
| --- | --- |
| bytes over the median of the 9 validators with the most similar timing | 135 |
| of 5 | 138 |
| of 9, 5 or 3, weighting the previous step three times | 137, 136, 135 |
| excess over 9 or 5 closest to one proposal, by difference | 135, 135 |
| the same by ratio | 137, 139 |
| distance to the nearest size among 9 | 112 |

The ratio over 5 was added as `proposal_sized_excess`. It was selected on that capture, so the figure in
[the attack tables](attack-tables.md) comes from a new one.

## Rebuilding a disk

The one run (n = 40) had normal priority beside a 120-validator run at the highest. Its load phase,
which ended before the wipe, had p99 19.8 s. The cause was not established; that binary also
predates the floor on the stall timeout for slow fsyncs. The ledger took 5 s and the
chunks 85 s. For the first 57 s of those, repair waited for its load estimate to decay and for the CPU
time of its first connections.

## The collapse, with a monitor

After the work in [admission](admission.md) and [log bytes](log-and-frame-bytes.md), three of eight back-to-back runs of 60 s or more still collapsed, after 44, 45 and 48 s.
One had no faults. That is near the ID index's first split at 48 s, but two came before it. Two more runs were monitored. One stayed healthy.
The other passed the splits, and in its last seconds the mean write took 67 ms instead of 2, at half the throughput and 69% I/O wait, with no steal. So the disk itself slows
down. We did not catch an early collapse with the monitor on.

The disk also does it without Pelham. A C program with 120 threads wrote and synced 256 KiB each every 50 ms, with direct I/O, for 60 s. In one of four
back-to-back runs its 629 MB/s fell to 328 MB/s between 40 and 45 s, and its syncs took 93 ms instead of 35. Builds shared the machine.

To see whether such a stall becomes permanent, that program competed for the disk for 5 s during `mixed` with `traffic` at 30,000/s. The worst 5 s
certified 13,215/s, and the rate was back at 30,000/s afterwards. But builds had taken the spare cores, so the backlog drained only when the load ended, with p99 8.9 s.

On be3c339, two of eight monitored runs collapsed, after 41 and 44 s, with 45 s of rest before each run. In both the disk slowed first: from 620 to about 370 MB/s and from 1 ms
to 12-69 ms a write, for 20 s or more. Both times about 26 GB had been written.
