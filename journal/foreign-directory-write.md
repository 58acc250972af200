# A refused validator wrote into another network's directory

**Found by** a model tester, with the reproduction script `foreign_directory_is_changed`. A validator of a network in epoch 1 was started on another network's data directory.
It was refused, but had already stored its committee proof there. The rightful validator later reported itself as faulty, and spoiled a network restart.

**Cause.** The owner was checked when the logs were opened, which is after the exchange of proofs. The replay then used `epoch` without comparing it with the verified epoch.

**Fix.** `check_directory_owner` runs as soon as the directory is locked, also for `restart-network`. Without `owner`, as after 0.1.0, it reads the checkpoint.
The replay ignores a proof whose boundaries are not those of its epoch, so a file that an earlier release left does no harm.
Only a directory with neither `owner` nor a checkpoint is still identified by its log, after the exchange.

**Test.** `validator_in_a_later_epoch_writes_nothing_into_another_networks_directory`, which fails with the program of 0.3.0. The script and its control pass.
No test covers the ignored proof.

**Cost.** None.
