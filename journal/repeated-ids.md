# Repeated transfer IDs

## Problem

A repeated ID that had left the index's memtable cost every validator one synchronous page read,
0.2 ms or more, on the executor's thread. A new ID costs 0.3-0.6 us. At 120 validators, with the
`mixed` strategy and the `traffic` attacker at 30,000 transfers/s, Byzantine gateways that replayed
3-second-old bundles stalled execution for a second per block. About 190,000 of 450,000 transfers
were certified in 15 s.

A cache of executed bundle digests (commit 46ce7cf) stopped only that case. It missed older replays,
new bundles that reuse a debtor's IDs, re-bundled retries, and a bank that runs a partly settled file
again. `flood` now reuses IDs that are 31 rounds old, 81 rounds old, or old and sparse (4 a batch),
and `censor` replays after 3, 12 and 60 s.

## Measurements

The machine was shared, at load averages from 45 to 130.

    pelham-bench run --validators 19 --byzantine 5 --strategy flood --rate 5000 --duration 20 \
        --payload-bytes 256 --client-threads 2 --tick-ms 40 --seed 1

| variant | answered at 20 s, of 100,000 | p99 |
| --- | --- | --- |
| bundle cache (commit 2da5bfc), seeds 1-3 | 27,696; 7,729; 8,144, then halted | - |
| retention without sampling, seed 1 | 30,370, halted before 10 s | - |
| sampling without retention, seed 1 | 9,750, halted before 5 s | - |
| both, one ID in 16, seeds 1-3, alternating with the first row | 97,556; 97,679; 98,084 | 590, 591, 679 ms |
| both, one ID in 32, seeds 1-3 | 98,318; 97,912; 97,963 | 3,349, 577, 639 ms |

Every run with both certified all 100,000 and passed the checker. The largest process took 340-355 MB.
One run of `mixed` with 11 of 40 validators had a p99 of 1,827 ms, and one of `censor` with 5 of 19
had 6,066 ms. Those two and the 3,349 ms run ended at load averages near 120 or above. The executors
of all validators together used only 0.3 and 0.06 cores in the two. Repeated at load averages of 86
and 96, they had 557 and 1,571 ms.

CPU per new transfer, from `cargo bench -p pelham-store --bench execution`:

| work | time-ordered IDs | random IDs |
| --- | --- | --- |
| execution before, 6 runs | 258-293 ns | 475-558 ns |
| execution with retention, 9 runs | 246-328 ns | 479-661 ns |
| sampling one ID in 16, 6 runs | 31-62 ns | 48-81 ns |
| sampling one ID in 32, 3 runs | 20-22 ns | 31-42 ns |

The execution rows differ by less than the machine's noise. The guess for one in 16 was under 20 ns.
Doubling the interval halved the cost, and doubled the bound to about 210 reads a second.

## Options

Only the last was built. The others were rejected by the arguments given.

| option | verdict |
| --- | --- |
| Read a block's candidates sorted and in parallel | Keys are uniform, so on a large ledger each ID is on its own page. The budget admits a million IDs a second, far beyond any disk. |
| Predict the next ID from the history | The attacker chooses the order. |
| Retain one memtable | A flood fills one in 0.1 s. |
| Only check at ACK time | Two pending batches can share new IDs, and the author can delay the second by 32 rounds. Retention must be counted in heights. |
| Estimate old IDs from filters and charge the budget | False positives and unloaded filters charge honest authors, and a debtor can aim at the latter. |
| Abort a batch at its first old ID | Exact, but it changes outcomes. |
| Retain 64 heights, keep honest batches free of older IDs, sample and suspend | Chosen. A sampled hit is exact, so there is no estimate, price or token bucket. |

Details that the argument needs:

- A bundle can wait in a silenced gateway's queue while a copy executes elsewhere. So each queued
  bundle carries the height of its check, and is dropped after 32 rounds.
- A fixed sampling stride lets 256 old IDs in one residue class pass as easily as one. Each interval
  has its own random offset.
- After a restart the retained memtables are rebuilt from the last 64 blocks. Otherwise a flood of
  recent repeats would cost a restarted validator a read for each.
- Readers now load filters too. A batch that is never executed could otherwise make the sample read
  unfiltered runs for ever.
- The suspension is temporary, so that a defect in an honest author does not exclude it for good.
