# A catch-up filled the disk although the archive worked

**Found by** a model tester, with the reproduction script `catch_up_fills_disk`. It was a documented limit, but the validator never started again.

**Cause.** A validator that is behind still logs the current rounds' batches. A restart must replay from the first of them, so nothing that the catch-up appended afterwards could be sealed until it had ended.

**Fix.** A batch over 512 rounds above the executed height is not logged or ACKed, and is fetched when execution needs it. While the disk is nearly full and segments are moving, a lagging validator fetches no batch.
That wait ends with the first failed move, so an outage does not stop a catch-up.

**Rejected.** Sealing beyond the replay position would make a restart need the archive. Copying the early batches forward grows with the load during the catch-up.

**Test.** `log_segments_move_during_a_long_catch_up`, in the simulator, fails without the limit. Only the script covers the wait. CSV rows now have guards, which double its IDs, so even its control filled the disk. With half the rows, it and its control pass, but on a busy machine both needed five or six starts.
Its 48 MiB leave less than the unsealed history and one fetch window need, so the disk can still fill; each start then frees space and continues.

**Cost.** Such a validator has the chunks of those batches only after their repair. It could not sign their headers in time anyway. After 512 rounds without a finalization, no new batch is ACKed until the next one.
