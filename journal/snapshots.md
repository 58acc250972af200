# Snapshots and backfill

## Problem

A wiped validator replayed the whole ledger before it voted: 12.5 s for 1.8 million transfers, so 15 hours after a month at 3,000 a second.

## Design

| question | chosen | rejected |
| --- | --- | --- |
| the source of the IDs | the [ID chain](header-version-2.md)'s file: any prefix is a snapshot | an export of the index, which pins runs for each download and has another order on each peer |
| when it loads | before the core starts, so the restart rules see only a higher checkpoint | inside the core, which would have to replace its executor while it runs |
| history below the snapshot | a second set of files behind the same `History`, filled oldest first | a nested store, which every read and the audit would have to select; newest first, which cannot compute balances or record offsets |
| the old disk's archive | copy its chunks, the only data that costs 34 times its size to recompute | adopting its segments in place. That avoids a second copy, but the archive rarely has the small files that locate a height, and each replacement would add a set of files |

Not built: a download that resumes after a crash, and instructions from the old archive.

## Speed

[The last section](#figures-of-release-020) has the commands, and the final code's figures on an idle machine. The runs below lasted 35 to 50 s,
and other jobs shared their cores and disk.

| snapshot of 1.8 GB | seconds (load average) | worst fsync, ms | clients' p99, s |
| --- | --- | --- | --- |
| one thread, one direct write at a time | 62 (134), 39 (52), 40 (101) | 86, 940, 1,288 | 7.1, 2.3, 3.8 |
| the index's shards on 8 threads | 19 (98), 44 (108), 21 (66), 20 (61) | 617, 62, 790, 634 | 2.7, 4.9, 3.0, 2.5 |
| and the chain's file synced during the download | 27 (103), 40 (106) | 62, 78 | 0.58, 0.78 |

One sync of the whole file at the end had stalled every validator on that disk.

| chunk repair | payload MB/s over 10 s |
| --- | --- |
| 6 groups at a time, under 75% of the spare link in place of a 40 MB/s cap | 20 to 27 |
| and old chunks served from the download budget | 20 to 64 |

The first change alone gained little. One request's debt exceeded its class's longest delay, so holders refused the pipelined ones.
A step of 29 MB now takes at best 50 ms to plan, 410 ms to fetch and 30 ms to store. At n = 10 four holders serve all of it.
The goal of half the spare link, 54 MB/s, is missed. Not tried: rotating the holders, and planning the next step during the fetch.

## A wrong guess

The import first read each archived segment by itself, and restored only the first: a batch record can refer to the segment before its own.

## Figures of release 0.2.0

The validators share one 32-core AMD EPYC machine and its disk. `faults.csv` wipes one validator. No run had a violation or an unanswered transfer.

    pelham-bench run --validators 10 --byzantine 2 --strategy lie --rate 30000 --duration 25 --payload-bytes 256 \
        --random-ids --client-threads 2 --initial-ids 100000000 --faults faults.csv --logs logs

| case | measure | three runs of 0.2.0 |
| --- | --- | --- |
| as above | a snapshot of 100 million IDs, with the index built | 11.0 to 15.3 s, and 0.6 to 1.3 s more until it votes |
| `--rate 20000`, 2 KB payloads, no initial IDs, a wipe at 12 s | backfill of 243,000 transfers | 0.9 to 1.3 s |
| | from the wipe until their 0.5 GB of payloads are repaired | 11.9 to 12.3 s |
