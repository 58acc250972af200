# A peer's request could report intact files as damaged

**Found by** the model that added the damage report, while it searched for errors that a request can cause.

**Cause.** A request for a restored height could name one of its batches and a pending one. The two are in different logs, so the first one's location was read in the wrong log.
That used to be a logged error. With the report, one Byzantine peer could have kept such a validator unready.

**Fix.** A request for a restored height ignores pending batches, as one for a backfilled height did.

**Test.** `request_that_mixes_restored_and_pending_batches_reports_no_damage` fails without the fix.

**Cost.** None.
