# Repaired heights between lost payloads counted as lost

**Found by** a model tester, with the reproduction script `never_ready_between_lost_payloads`. After a network restart that lost payloads at separate heights, the replaced validators never became ready.

**Cause.** A failed step postpones all heights from its lowest failed one, and every queued height counted as unrepaired.
Reading it showed more: each failed step took one of the queue's 64 ranges. With all in use, no step passed a lost height, so lower heights were never repaired.

**Fix.** The queue remembers, in memory, the heights that a plan has found complete, and the count omits them. Adjacent postponed ranges merge.

**Still open.** 64 *separate* runs of lost heights still fill the queue. A larger queue was rejected, because `/status` reads two summaries for each range, and those may be archived.

**Tests.** `repaired_heights_between_lost_ones_do_not_count_as_unrepaired` and `repair_reaches_the_heights_below_a_long_run_of_lost_ones` fail without the fix. The script and its control pass.

**Cost.** None.
