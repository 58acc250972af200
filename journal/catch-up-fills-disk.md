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

**Later.** During an outage a catch-up pauses once three quarters of the low-space margin are used. Moving its segments as soon as `max_hot_bytes` is exceeded was rejected, because an outage could then stop a validator with ample space.


**Why the script still fails.** Its million IDs take 47.4 MiB of its 48 MiB disk, so no fix can make it pass. The validator stops earlier, though, with 17 MiB of IDs: the last 1,024 heights stay local, and at the script's load their records alone exceed its `max_hot_bytes` of 16 MiB.
At 30,000 transfers/s they take about 0.2 GB of the default 64 GiB. After the disk was enlarged to 96 MiB, the next start caught up in 7 s.
Nothing told the operator that an archive cannot help, and the error said to free disk space. A start on a nearly full disk now logs the size of the IDs if they take over a quarter of it, and both messages say to enlarge the disk.
