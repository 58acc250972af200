# A stream called a payload lost that the archives held

**Found by** a model's review of `docs/integration/streams.md` against the code, and then shown on six processes. Five validators lost their disks, and their archives failed during the network restart.
A queued payment from before the loss then settled, and its creditor's stream delivered it with `lost` and without references. Once the archives had returned, the same cursor gave the payload. It takes more than f + k lost disks.

**Cause.** [`LostHeights`](bug-lost-first-entry-stops-stream.md) had every height below the snapshot that was not yet backfilled or repaired, and every height whose chunks the peers had denied. An import from the archive may still restore all of those.

**Fix.** A validator with an archive reports such a height only after a complete pass of the import has covered it. An outage ends no pass.
The import waits for the backfill, which never ends if a block is lost. So the missing heights also count as lost after 30 s without progress and without a failure of the own archive.

| option | why not |
| --- | --- |
| report only the heights that the peers have denied | they are limited to 65,536, and are found before the import too |
| report nothing during a backfill | a stream would stop for good after `--accept-lost-history` again |

**Cost.** After such a loss, a stream waits at that completion for the import, or for those 30 s, also after each restart. Validators without an archive answer as before.

**Still open.** A backfill cannot tell a lost block from one whose only holder has an outage of another archive for over 30 s. `known_issue_long_outage_of_the_only_source_of_a_backfill_counts_as_a_loss` shows that.
After a pass, imported heights stay in the report until repair has scanned them, and denied ones for up to 10 s. That matters only to a read that takes over 2 s although its chunks are there, which we did not see.

**Test.** `height_is_reported_as_lost_only_after_an_import_has_covered_it` and `backfill_is_stalled_only_after_its_timeout_without_progress_or_outage`.
On processes the stream answered `lost`, `lost` and the payload before the fix, and 503 and the payload after it.
