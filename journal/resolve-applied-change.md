# `resolve` of an applied change exited with 1

**Found by** a model tester. `lookup` of the same id exits with 0.

**Cause.** The shared report counted only `settled` as a success.

**Fix.** It counts `applied` too.

**Test.** `resolution_of_an_applied_change_succeeds`, which failed before.
