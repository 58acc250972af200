# A copied genesis made the ceremony delete a member's keys

**Found by** a model tester. A member that was still waiting copied the finished `genesis.json` into its directory. Its next `ceremony run` succeeded and deleted `pending/`, without writing `validator.key`.

**Cause.** The installation writes the genesis last, so its existence was taken as proof of the installation.

**Fix.** `pending/` is deleted only beside `validator.key` and `data/`. Otherwise the command refuses, and says what to do. It does not install by itself:
the same files remain if an installed validator was moved away after a crash, and that one must not get a second first log.

**Test.** `copied_genesis_does_not_count_as_an_installation`, which failed before.
