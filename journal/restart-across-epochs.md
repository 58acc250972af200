# `restart-network` called honest reports invalid

**Found by** two model testers.

**How it showed.** If a survivor had missed a handover, each side refused the other's reports, and advised `--absent` for intact disks.

**Cause.** A report had no epoch, and its notarizations were verified under the reader's. The manual copied `epoch` only into replaced disks.

**Fix.** Each run first adopts the highest valid `epoch-NUMBER-INDEX.bin` in the directory, and writes its own. The proof is a file of its own, so that a removed validator or one without a share can supply it.
Reports and approvals, now version 2, start with the incident and the epoch. One of an earlier epoch counts as missing, and its validator writes it again. Nobody copies `epoch` any more.

The first report clears the mirror, so the second would not have counted as intact. Taking the evidence from the old report fails after a key rotation, because its signature can no longer be checked.
It is a log record instead, valid for one incident and one sequence number. That also covers a run that is killed before it writes its report.

A survivor that has no share of the new epoch cannot report, and must be declared absent. The error says so.

**Test.** `key_files_alone_prove_the_epoch_to_survivors_that_missed_the_handover`. The tester's reproduction scripts are `network_restart_across_epochs_is_refused` and `restart_refused_across_epochs`.
