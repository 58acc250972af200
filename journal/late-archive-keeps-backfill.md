# A backfill that ran without an archive never moved

**Found by** a model tester, with the reproduction script `late_archive_keeps_backfill_local`. The directory stayed at three times `max_hot_bytes`.

**Cause.** A file's last segment is never sealed. Without an archive the whole backfill is one segment, and nothing is appended to it afterwards.

**Fix.** A start gives the files of a finished backfill an empty last segment, and ends an oversized segment of its log and of the repair log. They move once the snapshot is 1,024 heights old.

**Test.** `finished_backfill_and_repaired_chunks_move` fails without the fix. The script and its control pass.

**Cost.** Up to one segment of padding for each of three files.
