# A catch-up filled the disk although the archive worked

**Found by** a model tester, with the reproduction script `catch_up_fills_disk`. It was a documented limit, but the validator never started again.

**Cause.** A validator that is behind still logs the current rounds' batches. A restart must replay from the first of them, so nothing that the catch-up appended afterwards could be sealed until it had ended.

**Fix.** On a nearly full disk with nothing sealed, all but the last five segments of such a log move, also before a start. They are complete and durable, and the replay and the executor read them from the archive.
While segments are moving off such a disk, a lagging validator neither fetches nor executes. A thread of its own measures the space, because a disk can fill during one move. That wait ends with the first failed move, so an outage does not stop a catch-up.

**A first fix failed.** It neither logged nor ACKed a batch over 512 rounds above the executed height, on the wrong guess that such a validator cannot sign headers anyway. A model tester showed, with the script
`returning_validator_delays_settlement`, that with exactly q running nothing then settled for the whole catch-up, 30 s and more. That limit is gone. Copying the early batches forward was rejected, because it grows with the load.

**Test.** `store_restarts_from_the_log_segments_that_left_a_full_disk`. It tests a new function, so only the script failed without the fix, and only that covers the archiver's loop. The unchanged script still fails, and so does its control: CSV rows now have guards, so its IDs take 54 MiB of its 48 MiB disk.
With half the rows, which restores its 24 MiB of IDs, the first start catches up. So it does with all rows on 96 MiB.

**Cost.** A catch-up can still exceed `max_hot_bytes`, until the disk is nearly full. From then until its end, an archive outage can stop the validator, as the full disk did.
