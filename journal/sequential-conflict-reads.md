# A batch with many reused ids stayed `unknown`

**Found** by a model tester, with the script `conflicts_of_large_batch_stay_unknown`. At a round trip of 30 ms, 3,000 used ids with other amounts got about 520 `conflict` and 2,480 `unknown`, on every attempt.

**Cause.** For a member with a registered element, each conflict needs a look-up of the reuse marker. A batch made them one after another, within one timeout. A CSV file did too, but restarts its timeout, and was only slow.

**Fix.** A batch uses `Submission::stream_results`, which reads the originals of up to 512 conflicts at a time through one `Ledger`, so the client combines the reads. The receipts are still awaited in order, because copies of one id share their markers.

**Test.** `the_conflicts_of_a_batch_are_resolved_concurrently` failed before.

**Cost.** One more allocation for each transfer.

**Undone for CSV files.** Files first used the same function. A model tester showed with `concurrent_conflicts_time_out` that 250 to 430 of 1,000 conflicts then stayed `unknown` at 0.6 Mbit/s, where 0.5.0 resolved all.
A restart of the timeout extends no pending read, and the first expiry stops the file. The concurrent reads also took twice as long on that link, which probably holds for a batch too.
A file again resolves its conflicts in sequence, as in 0.5.0: slowly, but with a whole timeout for each. `known_issue_the_conflicts_of_a_file_are_resolved_in_sequence` shows that.
