# The audit passes a batch log that a replay cannot read

**Found by** a model tester, who flipped a byte in each file of a stopped validator. A second one traced the flips that passed the audit, on real processes:

| flipped byte | exit code | use of the byte |
| --- | --- | --- |
| an executed batch | 1 | served |
| a group's padding | 0 | none |
| an old block record, or a group's start or end frame | 0 | a sequential read of the log |
| a certificate | 1 | served |
| certificate slot 0, or the backfill's slot of the snapshot's height | 0 | none: the snapshot has that certificate |
| `store.heights.certificates`, `store.heights.backfill_certificates` | 0 | no certificate, but a list of heights. A damaged slot stands for all heights |

The manual promised the checksum of every record. After a flip in a block record the audit passed, and the validator stayed ready. Once the ID index and the ID chain were deleted too,
its start found the log unusable and recovered from its peers. Without the flip it replayed its own log. No transfer was lost in either run.

**Cause.** Since [the unit of repair is the height](one-scrubber-one-fetcher.md), the audit and the scan read only the old records that a height refers to. Release 0.7.0 read all of them.

**Open.** Reading the whole log again would bring back [an audit that fails for ever](unreferenced-log-damage.md), because no repair replaces such a record. The manual now says what the audit reads.

**Test.** `known_issue_audit_passes_a_log_that_a_replay_cannot_read`.
