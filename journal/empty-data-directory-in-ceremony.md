# An empty data directory got no first log

**Found by** a model tester. With an existing empty `data/`, `ceremony run` succeeded without a first log. With three of six such members, the network never started.

**Cause.** As for [the genesis](copied-genesis-erases-secrets.md), a path's existence was taken as proof of a finished step.

**Fix.** The step counts as finished only if the log's files exist. The rename replaces an empty directory. If it fails, as for a mount point, the command refuses and keeps `pending/`.
Writing into the directory was rejected, because a crash could leave a partial log. `validator keygen` checks for the log itself.

**Test.** `existing_data_directory_does_not_count_as_a_first_log`, which failed before.

**Incomplete at first,** as a model tester showed. Another network's log has the same file names, so its owner is now checked. The refused run had already written `validator.key`, so a copied genesis then completed it; the log now comes first.
