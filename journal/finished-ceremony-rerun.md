# A finished member could not restore its ceremony files

**Found by** a model tester, as a lead from reading the code.

**How it showed.** The manual lets an author restore a lost file by running the command again. After its installation, that restored only the confirmation, so a late member could wait for ever. Once `validator.key` was erased, as the manual asks, the command failed.

**Cause.** The installed case published one step, and read its index from the key file.

**Fix.** It publishes every message in `sent/`, and takes its index from its confirmation's signature.

**Test.** `finished_member_restores_all_of_its_messages_without_its_key_file`, which failed before.
