# A restart for rotated keys dropped `--recover`

**Found by** a model tester, from the code.

**How it showed.** Restore a machine from a backup taken between a resharing and its activation, and start it with `--recover`. It learns the new epoch and replaces its process with one that lacks the flag. If its old address is gone, that happens before the core's first poll, so the log does not record the recovery either. A double vote also needs the mirror and the answering peers to have no evidence, and was not reproduced.

**Cause.** The error's variant decided whether to drop the flags. `KeysRotated` always dropped them, but it also comes from `check_start`, `check_download_epoch`, and the frame loop before its first fsync.

**Fix.** The frame loop records that the restart check has passed, and only that drops `--recover` and `--attest-current`. Always keeping the flag would make a healthy validator recover again at a rotation, which needs q others.

**Test.** `restart_for_rotated_keys_keeps_the_recover_flag_until_the_restart_check_has_passed`.
