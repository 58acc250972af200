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

A second model tester found two gaps in that fix.

- A validator that passed its restart check while its peers still used its old addresses stayed on them, unreachable. Now a signing validator also restarts itself, if its machine has the new addresses,
  and otherwise logs that it has moved. An operator's own restart can then coincide with that, so a SIGTERM that arrives during the restart now ends the process, where it used to be lost. `sigterm_before_or_during_a_restart_ends_the_process` runs both orders in a child process.
- If all peers had moved again, an empty disk asked only the addresses of its key file's proof, so editing `genesis.json` did not help. The exchange now asks both.

Their tests are `running_validator_takes_new_addresses_of_its_own_machine` and `empty_disk_asks_the_edited_genesis_addresses_beside_those_of_its_key_file`,
and their scripts `moved_validator_keeps_old_ports` and `key_file_proof_overrides_genesis_addresses`.

**Cost.** One small fsync on the frame thread for each plan or move.

**Tests.** `moved_addresses_survive_a_crash_of_all_validators` and `moved_validator_restores_a_backup_or_an_empty_disk_whether_or_not_its_old_address_exists`.
The testers' reproduction scripts are `crash_forgets_moved_addresses` and two named `moved_validator_cannot_restore`.
