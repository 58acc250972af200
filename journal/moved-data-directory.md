# A running validator followed its path into another directory

**Found by** a model tester, as a lead, and reproduced with `mv` of a running cluster and `cluster start` at the old path.

**How it showed.** The new cluster never started. `cluster status` reported the moved one as stopped, and `cluster stop` of the new one counted a process of the other. A moved validator ended with `store.repair.locations is damaged: the file does not exist`.

**Cause.** A validator locked and synced its directory through a descriptor, but opened, renamed and removed files by path. After a move it used the files of whichever directory had that path, without its lock.
The cluster commands also identified a process by the path in its arguments.

**Fix.** Every name is resolved relative to the locked descriptor. The cluster commands identify a process by the directory that it has locked, and use its arguments only before it has one.

A second model tester showed, with the script `moved_validator_writes_timing_by_path`, that `timing.json` still went to the other network, which then kept that timing.
That file, evidence and the measurement of free space now use descriptors too. Both files get mode 0600, like the rest of the directory.

**Not changed.** The key file is still written by path, on a committee change. The manual says to restart a validator after a move.

**Tests.** `moved_cluster_keeps_running_and_a_new_one_can_take_its_path` fails with the earlier program, and also sets a timing. `files_stay_in_the_locked_directory_when_another_takes_its_path` covers the file system.
