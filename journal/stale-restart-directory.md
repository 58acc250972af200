# `restart-network` took an earlier incident's approval for its own

**Found by** a model tester.

**How it showed.** At a second incident with the first one's directory, every survivor printed `applied` at once, and the network stayed down.

**Cause.** The check for an applied plan came before the comparison of the incident's name, and approvals had no name.

**Fix.** The own report's incident is compared first, and an approval counts only for its incident and epoch.

**Test.** The end of `key_files_alone_prove_the_epoch_to_survivors_that_missed_the_handover`. The tester's reproduction script is `restart_network_stale_directory`.
