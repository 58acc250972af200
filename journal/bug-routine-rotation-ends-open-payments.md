# The rotation on several machines ended all open payments

**Found by** a model tester of [the fix for revoked keys](bug-revoked-key-open-payments.md), which caused it.

**Symptom.** A bank with connectors on several machines rotated its key as the manual prescribed. All of its reserved and queued payments, and all those to it, got `debtor_key_revoked` or `creditor_key_revoked`.

**Cause.** The other machines need the new key before the ledger lists it, or their connectors exit. `key rotate` generated and installed a key in one step, so the manual used `key generate` and the operators' `member replace-key`.
From rule version 5 that means a theft or a loss.

**Fix.** `key rotate --key` installs the output of `key generate` as the member's own rotation.

| considered | why not |
| --- | --- |
| `key rotate --proposal` and `approve` | Only operators and administrators have proposals |
| `key rotate` takes a pending key of the file by itself | After a theft of the file, the runbook's first step would install a key that the thief has |

**Test.** `rotation_to_a_generated_key_keeps_open_payments_and_the_connector_of_another_machine` in `crates/cli/tests/governance/keys.rs`.
