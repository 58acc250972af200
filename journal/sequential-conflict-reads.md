# A batch with many reused ids stayed `unknown`

**Found** by a model tester, with the script `conflicts_of_large_batch_stay_unknown`. At a round trip of 30 ms, 3,000 used ids with other amounts got about 520 `conflict` and 2,480 `unknown`, on every attempt.

**Cause.** For a member with a registered element, each conflict needs a look-up of the reuse marker. A batch made them one after another, within one timeout. A CSV file did too, but restarts its timeout, and was only slow.

**Fix.** Both use `Submission::stream_results`, which reads the originals of up to 512 conflicts at a time through one `Ledger`, so the client combines the reads. The receipts are still awaited in order, because copies of one id share their markers.

**Test.** `the_conflicts_of_a_batch_and_of_a_file_are_resolved_concurrently` failed before.

**Cost.** One more allocation for each transfer.
