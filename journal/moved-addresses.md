# A crash after `set-addresses` halted the network

**Found by** model testers.

**How it showed.** After three of six validators had moved, a SIGKILL of all left all `asking` for ever. A moved validator with a lost disk never got a snapshot, and one with an older backup could not listen, or listened where nobody sent.

**Cause.** A start took the addresses from the checkpoint or the genesis, and executes nothing until q peers answer. The proof of newer ones was kept in memory, and only given on request.

**Fix.**

- The latest proof is saved as `committee`. It does not replace `epoch`, because a network restart must recover the height of that proof.
- A validator presents it in each exchange, so a moved one can tell peers that look for it elsewhere.
- Connections have no source address if the machine lacks the listed one.
- A validator that is `asking` or `recovering`, or [cannot listen](replaced-validator-cannot-listen.md), restarts itself once it learns that it has moved.
  Such a restart keeps `--recover` and `--attest-current`, and so does the one during a snapshot download, which used to drop `--recover` before it was logged.

**Cost.** One small fsync on the frame thread for each plan or move.

**Tests.** `moved_addresses_survive_a_crash_of_all_validators` and `moved_validator_restores_a_backup_or_an_empty_disk_whether_or_not_its_old_address_exists`.
The testers' reproduction scripts are `crash_forgets_moved_addresses` and two named `moved_validator_cannot_restore`.
