# A parallel, resumable audit

## Problem

The audit checked 6,500 transfers/s, because it asked the stored ID index whether each ID was new: one disk read a transfer. It also locked the directory, and always started at the genesis.

## Telling new IDs from repeats

| option | why not, or why |
| --- | --- |
| concurrent look-ups | about 90,000 reads a second on this disk |
| a second index, built by the audit | needs a writable disk as large as the first, and its merges |
| follow the stored outcomes, and prove them afterwards | chosen. Only repeats are looked up. New IDs enter a keyed sum, which one sequential scan of the index must match. The scan is in key order, so it also finds an ID with two entries |

Signatures, chunks and certificates need no other height, and run on up to 8 threads. With one thread for each core, the audit exceeded the archive's limit of 16 reads and failed.
On a shared 32-core AMD EPYC, release 0.2.0 audited 19.8 million transfers, mostly in a `file://` archive, in 19-25 s and 470 MB (three runs), and resumed in 1.9 s. With 1 KB chunks, an earlier version that scanned the log on one thread did 220,000 transfers/s. The scan is now parallel, and that case was not measured again.

## Beside a running validator

Opening a log or an index repairs and removes files, so the audit sees the directory through a view that ignores removals and refuses writes. It reloads the archive's catalog
when a segment vanishes, and repeats a read that finds damage, because a slot may have been half written.

## Resuming

It is an option and not the default, because a resumed audit does not see new damage to old heights, and scripts rely on a second audit finding that. Heights that lack chunks or a
certificate stay in the state and are read again. Otherwise a late certificate would make the count fall short of the checkpoint's.
