# A lost plan blocks committee changes

**Found by** a model tester, on real processes.

**Symptom.** The operators planned a committee at height 750, and reshared the key without activating it. All disks were then lost, and `restart-network` continued from backups at height 350.
Payments settled, but each `committee change` exited with 1: `only 0 validators sent a valid confirmation`. Without that resharing the change succeeded.

**Cause.** A key file keeps the shares of the highest plan that it has seen, and refuses those of a lower one, so that no coordinator can destroy the key. It outlives the data directory, and a restart does not change it.
So the refusal lasts until a plan is above the lost one's height.

**Why it stays open.** `restart-network` could erase the shares of a plan above the recovered height. But if a disk with the later blocks is found, and those include the activation, these shares are all that is left of the committee's key.
Only the operators know that the old chain is abandoned. [Recovery](../docs/operations/recovery.md#restarting-the-network) has their step, after which `committee activate` succeeded.

**Test.** `known_issue_plan_that_a_network_restart_has_revoked_blocks_lower_plans` in `crates/resharing/src/stored_keys.rs`.
