# The restoration of a lost archive filled the disk

**Found by** a model tester as a lead, and reproduced on real processes: `max_hot_bytes` 16 MiB, a 48 MiB disk, and 94 MiB of archived objects that were all deleted.
The directory reached 35 MiB. On a replaced disk it filled, and the validator stopped.

**Cause.** The repair log was sealed only when its progress was saved, every 10 s. Until then nothing could move, so there was no backlog to wait for.
One repair step could also write 32 MiB, and one step of a pass 8 MiB, whatever the limit. And the archiver reported a backlog only after a move.

**Fix.** A repair saves its progress whenever its log enters a new segment. A step of either kind ends at four segments' worth. Both also wait for the thread that watches a nearly full disk.

**A first fix was incomplete.** With only the repair changed, the replaced disk still filled: its pass copied cached chunks faster than the archiver's first move.

**Test.** `repair_steps_write_few_segments_and_seal_the_complete_ones` fails without either change to the repair. The other two changes were tested only on processes, where the three cases now peak at 13.0, 15.5 and 16.0 MiB.

**Cost.** Three more syncs for each segment of the repair log. Steps get smaller only with a `max_hot_bytes` under 512 MiB.
