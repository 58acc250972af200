# Two refuted leads about start-up and alerts

Model testers read both from the code, and both are refuted from the code and its existing tests.

**A second process could remove a running validator's temporary key file,** because `LocalMember::open` cleans up before it locks the data directory. That lock is not what protects the file. `write_atomically` locks the temporary file before its first byte, and until after the rename. The cleanup first reads the start of a key, and then needs the lock. `saving_a_secret_removes_only_abandoned_copies_of_secrets` covers a locked file.

**No alert fires if every validator is `catching_up`.** `settlement` is then `unknown` while a quorum votes, since a validator that is behind cannot tell. But `check_readiness` fails in that phase, so `pelham_ready` is 0 and `PelhamValidatorNotReady` fires for each validator after a minute. `packaging/tests/alerts.yml` covers that rule.
