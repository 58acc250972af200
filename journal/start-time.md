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
of 256 MiB makes the import wait for. That is the likely limit, but it was not profiled. Adopting the old objects in place would remove the copy, and was not built.
