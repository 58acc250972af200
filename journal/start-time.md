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
