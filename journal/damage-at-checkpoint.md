# Damage at the checkpoint made a start wait for the archive

**Found by** a model tester, as a documented limit. One damaged summary, record or certificate at the checkpoint's height made the store discard its history and replay the whole log. During an archive outage it could not start.

**Cause.** The writer took its running totals from that summary.

**Fix.** The checkpoint has a copy of the totals. If the log's start has moved to the archive, the store reports the damage and continues, and a pass restores it like any other height.
It still rebuilds from a local log, which needs no peer. It also does so for truncated files while the archive works, because a pass would copy all their heights.

**Still open.** A start needs the archive if both the ID index and the ID chain are damaged, or the backfill's progress, or if an earlier release wrote the damaged checkpoint. An empty directory restores without it.

**Tests.** `checkpoint_damage.rs` in `archive`, whose first case was the expected failure before.

**Cost.** 49 bytes in the checkpoint. Until the pass ends, which needs the archive, the validator votes but is not ready, and reads near that height fail.
