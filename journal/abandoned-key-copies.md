# A crash left a copy of the shares beside the key file

**Found by** two model testers.

**How it showed.** After a SIGKILL during a resharing, a hidden `.tmpXXXXXX` kept the validator's keys and its shares of two epochs, also after its replacement.

**Cause.** An atomic write uses a random temporary name, and nothing looked for those again.

**Fix.** Each write of a secret, in the ceremony and for client keys too, and each start of a validator removes the abandoned copies beside the file and beside the target of its link.
A fixed name would not have found the copies of earlier releases. A file is removed only if it has such a name, starts like a key file, and is not locked by a running writer.
Nobody was ever told that its content is saved, so nothing depends on it.

**Tests.** `saving_a_secret_removes_only_abandoned_copies_of_secrets` and `start_removes_the_copy_that_an_interrupted_write_has_left`. Both of the testers' reproduction scripts are named `crash_leaves_share_copy`.
