# The start of a validator with a large ledger

## A billion IDs

In 0.2.0 a start read 64 MiB of filters, and loaded the rest in the background. With four validators on one disk of about 90,000 reads a second, a saturated machine and 30,000 transfers/s,
a restarted validator needed 23 s, and the others fell 18 s behind meanwhile. Without restarts that run had p50 223 ms and p99 266 ms, against 223 and 263 ms with no initial IDs, and 742 against 232 MiB of memory.

There were two causes. A run interleaves the words of its filter, so keeping 384 MiB meant reading all 1.25 GB. And until then every new ID cost a disk read, behind which that load waited.

| option | |
| --- | --- |
| store each word of the filters in its own section | a new run format, and old runs keep the problem until they merge. Not built |
| load everything before executing | ends the competition, but still reads 1.25 GB, which grows with the ledger |
| **save the kept part of each filter beside its run, and load those before executing** | a start reads at most the memory limit. The copy is optional, so it needs no sync and no migration |

## A lost disk with an archive

With 3 GB of chunks in its archive, a validator of 0.2.0 was ready after 32 to 46 s. The import read, decoded and wrote one segment at a time, and left the disk idle in between. It now takes four.

## Results

One run each, on an idle 32-core machine. The figures of 0.2.0 are from a busy one, so they are no exact comparison.

| case | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| ready with a billion IDs | 23 s | 0.68, 0.98 and 0.82 s, with no second's p99 above 344 ms |
| ready after a lost disk, with 3 GB of chunks | 32 to 46 s | 20.3 s: 5.6 s of backfill for 2,493 heights, 11.4 s of import, and 2.9 s of repair from peers |

**The second misses the disk's speed** of 1.7 GB/s. Every imported byte is read, written to the repair log, and then read, archived and compared again by one thread, which a `max_hot_bytes`
of 256 MiB makes the import wait for.

## The import's bottleneck

Four validators share one disk, with 32 KiB payloads and that limit, and the load continues after the wipe. At 2,000 transfers/s the wiped validator used 1.2 cores, and no function had over 4% of them.
Its log showed four segments imported in about 0.1 s, and pauses of 0.4 to 1.2 s for the archiver, which moved one segment at a time, each with a round of fsyncs.

| archiver | 3 GB at 4,000/s, an idle machine | about 0.7 GB at 2,000/s, a busy machine |
| --- | --- | --- |
| one segment at a time | ready after 37.7 s, and twice not within 60 s | ready after 17.2 s, over 18 s and 15.3 s; import 9.6 s, unfinished and 9.0 s |
| eight of the repair log | 22.8 s, 40.6 s, and once not within 60 s | not run |
| **four of any series** | not run | 11.7, 11.3 and 12.3 s; import 3.8, 3.3 and 4.5 s |

Each column's runs alternated. Wrong guess: that only the imported bytes mattered. In the runs that never became ready, the import had stopped after 8 to 92 segments. It waits while the directory is near its
limit and any segment is moving, and in a local run the live log alone kept the directory there. So now every series moves concurrently. Eight at a time had a p99 of 712 ms and 1.8 GB of memory
in one run at 4,000/s on a busy disk, against 262 ms and 0.9 GB with one, so the limit is four. In the last column, p99 was 775, 630 and 119 ms before, and 143, 134 and 151 ms after.

Concurrent uploads can leave a gap in a generation, which a restored backup may fill with other bytes. A record that refers to the previous segment could then resolve to other bundles, so the import checks each batch's digest.

**It still misses the disk's speed.**

- The import writes every byte twice, and a load that saturates the archive still stops it. Adopting the old objects in place would end both, but needs locations that name a foreign log. Not built.
- The backfill took 6.6 to 10.9 s for 3 GB. A peer reads each record with its chunks, within its budget for downloads, and there were three peers. That is the likely limit; the peers were not profiled.
- Repair from peers took the last 4 to 5 s of the last column's runs with four uploads.
