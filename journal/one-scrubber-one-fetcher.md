# One scrubber and one fetcher replace four ways to fill a history

**Problem.** Backfill, restoration and the rebuild from the local log each had their own progress, files and resume logic, and four scanners fed them. Damage was tracked by file, so nothing knew which heights were affected, and one damaged record replayed the ledger from its genesis and read the whole archive.

**Decision.** The unit is the height. Whatever finds damage names *suspect* heights, the scrubber turns the unreadable ones into *missing* heights, and the fetcher replaces those. The heights below a snapshot are missing heights too. Two additions bound the cost:

- The records store the whole ledger every 1,024 heights, at most 1/64 of their size. The fetcher executes from the last one, plus the 32 heights that show which batches are repeats.
- `store.heights.*` maps each segment to its heights, so a lost object makes only those suspect.

Copies of heights go to the backfill's files, and a map of runs says where each is. The 0.6.0 files `store.history.restored.*` are only read.

**Options that lost.**

| option | why not |
| --- | --- |
| canonical segments, equal on all validators and fetched by hash | A record holds log locations and a validator's own chunks, which differ. It needs a new history format, a second copy of each batch, and a migration of every archive. The readers of six releases' files would remain beside it. |
| fetch records from peers, and verify them against headers without executing | A header commits to the entries and the state, but not to the outcome of each instruction or to the skipped batches. `activity` refers up to 1,023 heights back. Each field would need its own check, and execution checks all of them. |
| a file of checkpoints beside the history | It needs its own archiving, scanning and repair. Inside the records it gets all three, and a damaged one only means that the previous one is used. |

**What failed on the way.**

- One file for all series' segments took 648 bytes per segment index, and pushed a small directory over its limit. Each series has its own file now.
- A repeated timeout of one object now counts as its loss. At first the control read could be the probe object, so a stall of all segments marked them as lost. The control must be another segment.
- The start read the checkpoint's certificate before it removed torn ones. That was harmless while only some reads reported damage.

**Cost.** Heights of earlier releases have no stored ledger, so their first repair starts from the genesis. It copies every 16,384th height, which stores one, so that a restart does not begin again. A stored ledger is encoded on the executor's thread. The scan reads only records that a height refers to, and no longer the rest of a log.
The goal of 2,000 lines fewer was missed: the mechanisms that went were replaced by about as many lines, which also cover unreadable sectors, copies of small files, and the two additions above.

**Supersedes** the mechanisms, not the findings, of `archive-scan`, `local-damage-ignored`, `rebuild-deleted-history`, `damage-at-checkpoint`, `second-log-damage`, `restored-file-hides-damage`, `unreferenced-log-damage`, `stalled-object`, `verified-moves`, `inherited-loss-marks`, `unreadable-sectors`, `unscanned-history`, `unscanned-ids` and `history-scan-skipped-a-height`.

**Found by damaging each file of a loaded validator in turn.**

- The local scan read only the newest heights, so it missed local files of old ones, such as the ID chain and the last segment of the copies. It now reads what `store.heights.*` lists for each local segment.
- A damaged slot in those files stands for all heights. The verification before a move iterated over them, up to 2^64.
- After a truncation of such a file, a later loss of a segment made too few heights suspect. The file now ends with an empty slot, and a lost slot stands for all heights.
- A missing certificate segment among the last 1,024 heights rebuilt the ledger from height 0. It is now created empty, like a truncated one.
