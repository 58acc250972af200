# A validator without its new share reported its old state

**Found by** model testers, and by a flaky test.

**How it showed.** `/readyz` was 200 for a few seconds in a new epoch without a share. After 10 s `/healthz` blamed the disk, `phase` stayed `ready`, and `voting_count` was 6 in a halted network.
`old_share_is_erased_at_the_target_of_a_symbolic_link` failed once on a busy machine: the validator was ready in epoch 1 while its key file had the old share.

**Cause.** `/status` takes its epoch from the stored proof, and everything else from the frame thread's last snapshot. That thread stores the proof, rewrites the key file and waits for
its share without publishing a snapshot. So the test was right, and the product was wrong.

**Fix.** A snapshot has the core's epoch, and readiness fails while that is behind the stored one. It advances only after the key file is rewritten.
During the wait the thread publishes `recovering` without links, so the gateway also refuses bundles. A stuck write still stops the snapshots, and is still reported as such.

**Test.** `validator_without_its_new_share_is_unready_and_names_the_cause`. The tester's reproduction script is `share_wait_reported_as_stuck_disk`. No cost on the main path.
