# A damaged log segment discarded the ledger in an upgrade from 0.1.0

**Found by** a model tester, who checked [an undone fix](failed-start-forgot-moved-damage.md). With one flipped byte in a log segment, the first start exited with 1, and the next rebuilt the ledger from height 0.
That happened in 15 of 16 upgrades, and in 20 of 20 with 0.5.0. An earlier tester's 1 of 4 for 0.5.0 had suggested a regression.

**Cause.** The first block after 0.1.0 reads every height, and stops on damage. The next start assumed that no pass can run before that upgrade, and rebuilt the store for any reported file. That replay met the same record, and replaced the log.

**Fix.** The assumption was wrong: a pass needs only a checkpoint at the executed height, and the ID index. So the store opens, and the executor gets no block until the pass has ended.
The first start still exits if execution meets the damage first. Avoiding that needs an executor that can hand a block back.

**Test.** `upgrade_restores_a_damaged_log_record_from_the_peers_and_keeps_the_ledger` fails without the fix.
