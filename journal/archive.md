# Moving history to an archive

## Problem

A validator at 30,000 transfers/s writes 570 GB a day, and nothing ever left its disk. The log had segments, but the three history
files grew without bound, and history records address batches by their position in the log.

## Choice: tiering below `FileSystem`

| option | why not, or why |
| --- | --- |
| rewrite old heights into new segments by height, and truncate the log | the cleanest result, and objects would be the same on every restore. But it copies every byte again, needs a second read path for blocks, chunks and repairs, and a real migration. Not built |
| keep the files, archive ranges, punch holes | no format change at all. But the files' apparent size grows for ever, `cp` and `tar` inflate a backup, and ext4 ends at 16 TB. Not built |
| move whole files, and open them through a `FileSystem` wrapper | chosen. The log, the store and the audit read archived segments with unchanged code, and local files are not wrapped, so the write path costs nothing more |

History files became `SegmentedFile`s whose segment 0 is the old file, of any length. Migration is one atomic format file per series, so a
kill has no half state to repair. Without `archive_url` no format changes.

The log's segment size was fixed by the ceremony at 256 MiB, before `max_hot_bytes` is known, and the scanner derives segment ends from
it. The format file therefore has a list of resizes. A checkpoint is also taken whenever the replay position has advanced by two
segments; otherwise 400,000 entries between checkpoints would set the least directory size.

## Keys and the catalog

- Content-addressed keys never collide, but need one catalog entry per segment: 4 million in five years at peak load.
- Keys from the log's salt and the segment number need no catalog, but a restored backup writes other bytes under the same key.
- A new random prefix at every start is safe, but a crash loop uploads the same segment again and again.
- Chosen: one generation per series until an object is found with other content. A restore, a clone and a partial write are then one case,
  and the catalog is a few hundred bytes.

Parts of 8 MiB are single conditional PUTs. Multipart uploads would leave incomplete uploads to clean up, which needs delete rights.

## What reading the code turned up

Each of these would have made recent work depend on the archive, or turned an outage into damage:

- A receipt's binary search began in the middle of the history. It now goes backward from the newest height, in aligned steps that the cache can share.
- A late certificate read its height's summary before the check that drops it.
- A batch record could refer to a bundle in any earlier segment, because the cache of sources is bounded in entries, not in age.
- A slot that fails its checksum reads as absent, and `Damaged` makes the next start discard the store or the log. So objects have their own
  block checksums, and archive failures have their own error variant.
- A failed read of a repaired chunk cleared its location.
- The gateway charges a member ten times the duration of a repeated submission. One timeout of 3 s would have blocked its new payments
  there for 30 s, so waits for the archive are subtracted. That connection still waits for the read itself.
- Cached handles of removed segments kept their disk space: up to 16 segments per log.

Wrong guess: I first took a checkpoint as durable when the store's job ended. The executor also runs index tasks when the queue is long, so a
job could end between another checkpoint's history sync and its manifest. The index now reports durability itself.

## Measurements

A test that the [long run](long-run.md) has since replaced: 6 processes, debug build, a shared machine, one `file://` archive, 1,600
transfers/s of 2 KB, `max_hot_bytes` of 67.1 MB, and one validator killed every 15 s. One run. The local size is the largest of the six
directories, sampled four times a second.

| seconds | transfers | archived by one validator, MB | local, MB |
| --- | --- | --- | --- |
| 15 | 23,824 | 0 | 28.7 |
| 30 | 47,824 | 8.9 | 50.4 |
| 60 | 95,824 | 65.6 | 50.6 |
| 120 | 191,824 | 190.7 | 50.5 |
| 180 | 287,824 | 306.5 | 50.4 |

Afterwards all six served the receipts and payloads of transfers from before the archive was configured, and the audit passed.
Throughput against a remote S3 service is not measured. The tests use `s3s-fs` on loopback.

Six planted faults each fail tests of `pelham-archive`: no read-back, no saved catalog, no block checksum, a catalog that keeps an ended
series, and a log or a history that is sealed too far. The fourth first went unnoticed, because a rebuilt history has the same bytes.
It showed that a local file which the catalog lists was removed on the catalog's word alone, so such a file is now compared again.

## What remains

- **A catch-up seals nothing.** Current batches lie between the fetched ones, so the replay position stays at the start of the catch-up
  until execution arrives there. The [vote log](vote-log.md) has since left this log, which does not change that.
- **A rebuild of the store replays the archived log**, so a damaged history file together with an archive outage keeps a validator down.
  The alternative was to set the log aside and recover from peers, which discards a good vote log and all chunks because of an outage. Snapshots remove this case.
- **A wiped validator does not adopt its old objects.** Their positions are those of the lost log. They stay, and can be reassembled from their headers, but no tool does that.
- `store.repair.locations` is written at arbitrary old offsets, so it stays local. It is sparse.
- Nothing read old objects in the background, until the [scan](archive-scan.md).
