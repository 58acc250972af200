# A pending rename undid another change

**Found by** a model tester (`partial_rename_reverts_other_change`).

**How it showed.** A proposal that changed only a bank's name restored its old BIC, if that had changed since the proposal was written. An unchanged retry got `conflict`.

**Cause.** The command filled the omitted fields from the configuration of its time, and `RenameMember` overwrites all three.

**Fix.** The command submits the new operation `ChangeNames`, which holds only the given fields. `RenameMember` executes as before, for the history and for proposal files of earlier releases.
A precondition on the old names would also have worked, but it refuses two independent changes for no reason, and a retry would still differ.

**Test.** `pending_rename_keeps_a_name_that_changed_after_it_was_written`. **Cost.** A rename that an earlier release applied got `conflict` if it was repeated with its `--id`, until [a later fix](repeated-rename-conflicts-after-upgrade.md).
