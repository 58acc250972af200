# One surviving disk offered no snapshot

**Found by** a model tester, with the script of [the override](restart-without-history-had-no-override.md). After `--accept-lost-history` with one surviving disk of six, an emptied validator logged `no peer offers a snapshot`, and nothing settled.

**Cause.** Only a height that was executed and certified since the start became the snapshot. One validator cannot certify a height.

**Fix.** A start offers its checkpoint, if that height has its own certificate, or as soon as one arrives.

**Tests.** `network_restart_continues_from_the_snapshot_of_one_surviving_disk` follows the manual up to a new transfer, and fails without the fix. `restarted_validator_offers_its_certified_checkpoint_as_a_snapshot` covers the store.

A checkpoint without its own certificate was [fixed later](bug-checkpoint-without-a-certificate.md).

**Cost.** One read of a certificate slot at a start.
