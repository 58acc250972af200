# One read for a new ID

This supersedes the reads in [the bounded index](bounded-id-index.md), and [the sample on large ledgers](old-id-sample-on-large-ledgers.md).

## Problem

The filters' memory holds M = 280 million IDs, or seven hours of a billion payments a day. Beyond it, a new random ID read one page of every large run of its shard, 4.1 after five years.
The target was one read on average for any history N, in bounded memory.

## Roofline

With less than a bit of memory for each ID, nearly every look-up needs the disk, so one read is the floor. One read means one structure for all old IDs, and that must take the new ones.
Taking them in place costs a random 4 KiB write for each ID. Rewriting it whenever memory is full costs its size divided by M. So **one read for every N costs up to 4 KiB of writes an ID**, and no design avoids both.

| option | reads | writes an ID at 20 M; at 1,000 M | |
| --- | --- | --- | --- |
| as before | 1.7 to 2.4, and 4.1 at five years | 0.3 KB; 0.5 KB | measured, and simulated |
| one run for each shard, by the merge policy alone | 1.03, plus the newer runs' false positives | 1 KB more; 50 KB more | computed |
| a filter that is updated in place | 1.00 | 4 KiB more, at random | computed. It also needs a rule for torn pages |
| **one filter on disk for each shard, rewritten** | 1.00, less what memory excludes | 0.07 KB more; 2.5 KB more | built |

A filter has 2.5 bytes a key where a run has 28, and Bloom filters take new keys without reading the old ones.

## Design

A cold filter is a run without entry pages, which stands in its shard's list after the runs that it covers. So the manifest, checkpoints, the scan, the removal of files and the memory budget needed no change, and old indexes open as they are.
Memory may hold its leading words like those of any filter, which is why the reads stay below one up to about 27 M. No merge crosses it.

A covering is a second kind of compaction, under the merges' credit and their rule of interruption. It extends the filter down to 16 bits a key, and otherwise rebuilds it with 20.
It must add a 1,024th of the covered keys. Beyond 1,000 M the newer runs therefore outgrow the memory, and the reads rise again. **"Whatever the history" is missed** for a fixed memory: at five years
of 30,000/s, one read would take 38 KB of writes an ID. The memory is now a setting, and the range grows in proportion to it.

## Measurements

`id_index_benchmark --order random --memtable-capacity 1024 --max-filter-bytes 700000 --ids-per-second 70000`, on a tmpfs of a machine with a load average near 100. One run each. "Before" is the same program with coverings turned off.

| N | reads at the end: before | after | mean since the previous row: before | after | bytes written an ID | reads of an old ID |
| --- | --- | --- | --- | --- | --- | --- |
| 10 M | 1.74 | 0.79 | 1.02 | 0.54 | 311 to 372 | 1.8 to 4.7 |
| 20 M | 2.41 | 0.89 | 1.38 | 1.10 | 304 to 504 | 2.5 to 5.1 |
| 40 M | 1.68 | 1.00 | 1.76 | 0.99 | 343 to 579 | 1.7 to 5.3 |

The mean of 1.10 is above one. In the unit test, whose jobs never lag, the means are 0.70, 0.87 and 0.97, so I blame the background thread's lag, but did not isolate it.
Without a rate limit, flushes starve all compactions, and the mean from 20 M to 40 M was 1.34 against 1.74. The small runs of these tests have filters of 40 bits a key, so they are covered, and rewritten, four times as often as real ones.

[The manual](../docs/internals/storage.md#disk-reads) has the latency in a cluster. Those runs were too short to finish a covering, so each ID read its shard's imported run: 1.03 pages.

## Old IDs

An old ID now reads the cold filter and every covered run, five times as much as a new one. So the argument that a flood gains nothing from old IDs no longer holds.
Each stored batch is looked up in full anyway, so that look-up now reports the IDs that it found on disk, and the author is suspended as after the sample.

The first version reported every old ID. It suspended a Byzantine gateway in a simulation where the ID was in memory and cost nothing, and an honest bank's bundle was refused there.

## One probe for each ID: not built

A new ID touches the active memtable three times: in its look-up, its staging and its commit. Inserting tentatively would leave one, but a checkpoint or a full memtable would then have to move the tentative entries.
In an optimized build under attack, staging and the memtable's search together were about 0.5 ms of a round's 66. Only the counting of probed runs, a loop for each ID, became a sample of one in eight. It was not measured alone.
