# A damaged summary deadlocked the archiver and the restoration

**Found by** a model tester who attacked the new damage report, with the reproduction script `damaged_summary_deadlocks_archiver`. It was a regression: before, a restart had rebuilt the store.

**Cause.** The archiver reads a few summaries to find the sealed segments, and failed on the damaged one. Its failure counted as a backlog, for which the pass waits.
The simulator had shown that failure. It was taken for a transient one, and the simulator was made to ignore it; that was wrong, and is undone.

**Fix.** An unreadable summary is reported, and holds back only the records that it describes. An archiver that fails on a local file is no backlog, because waiting for it frees nothing.
The script also showed that a new restored or repair log reserved the space of a default segment until the next start. Both now start with their final segment size.

**Test.** `damaged_summaries_stop_no_move_of_the_log` fails without the fix. The script and its control pass.

**Cost.** None.
