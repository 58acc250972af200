# The only proof of a new epoch was on the data disks

**Found by** a model tester.

**How it showed.** With n = 7, four validators crashed just before they stored `epoch`. The other three entered epoch 1, and then lost their data disks. All key files and four disks survived,
but three had only shares of an epoch that nobody could prove, and four are no quorum. Nothing brought the network back.

**Cause.** The old share was erased once the proof was on the validator's own data disk, which the manual calls expendable.

**Fix.** `erase_obsolete_keys` takes the proof, and puts it into the key file in the same atomic write, so no caller can erase without it. A start restores a missing or older `epoch` from there,
and adds the proof to a key file of an earlier release. The documented backup keeps it. Such a file has `format_version` 2, which earlier releases refuse before they write anything.

The validator also went on after a failed write of the key file, with the old share still on disk. It now stops. [A network restart](restart-at-handover.md) relies on that.

**Backups from before the boundary.** A second script restores every data directory from a backup that precedes the change. No restart from those is sound.
The old committee has erased its shares, so it cannot extend that chain. The new one signs under an epoch id that covers the boundary block, and the ledger would hold its epoch only after executing that block, which is gone.
Starting it on another block would certify a second history for heights of which the operators, every key file and every running client hold a certificate. So this stays refused. A second model tester checked that argument.
The error now names the committee change instead of a receipt that nobody had presented, and the manual asks for a new backup after each change.

**Cost.** The key file grows by about 100 KB at n = 120. A validator whose key file cannot be written no longer enters a new epoch.

**Tests.** `key_files_alone_prove_the_epoch_to_survivors_that_missed_the_handover`, `key_file_of_an_earlier_release_gets_the_proof_of_its_epoch`,
`validator_gets_no_keys_of_an_epoch_that_its_key_file_has_not_entered` and `backups_from_before_a_change_restart_the_network_only_beside_a_later_one`.
The tester's reproduction scripts are `handover_loses_committee_proof` and `backups_before_committee_change`. The second expects a restart or a warning in the manual, and can check only the first, so an adapted copy checks the refusal.
