# A supervisor with a revoked key silently missed payloads

**Found by** a model tester (`supervisor_misses_payloads_after_revocation`).

**How it showed.** Between `member revoke-key` and `member replace-key` of the supervisor, every payment settled with a payload that it can never read. Nothing said so.

**Cause.** No key existed to encrypt to, and `get_recipients` then omitted the supervisor.

| option | verdict |
| --- | --- |
| a warning in the proposal | the first attempt. It fixed nothing |
| go on encrypting to the revoked key | its thief reads everything |
| a standby key in the configuration | a new operation and a second secret to guard, and the gap returns when both are stolen. `key generate` and `replace-key` already give a new key at once |
| senders wait | no loss, but one revocation stops the network |
| the commands refuse the revocation | costs no availability, but two racing changes, the library and an earlier release still reach the state |

**Fix.** The last two together. The commands refuse a change that leaves the supervisor without a key, and name `replace-key` and `supervisor clear`. If the state arises anyway, a bundle names the supervisor although it has no key.
The ledger's unchanged rule skips those payloads, so no race in the client can let one settle. The client holds them until the key is replaced or the supervisor is cleared, and otherwise reports `unknown` with that cause.

**Tests.** `a_payload_waits_until_the_supervisor_has_a_key_or_is_cleared`, which failed before, and `no_command_leaves_the_supervisor_without_a_key`, which replaces a test that expected the revocation to be accepted.
The tester's reproduction script needs that revocation, so I ran a copy that expects the refusal.

**Cost.** To revoke the supervisor's key without a successor takes two changes, and the first ends its term. A network that is upgraded while that key is revoked settles no payload or reference until the operators act.
