# A connector with a valid key exited after a crash of the validators

**Found by** a model tester, with the reproduction script `connector_exits_after_crash`.

**Cause.** A restarted validator allows the keys of its last checkpoint until q peers answer, and refused newer keys with the alert `AccessDenied`. f + k + 1 such refusals counted as a revocation.
The client also kept counting each refusal until its next connection to that validator.

**Fix.** A validator that is not ready completes the handshake and closes the connection, without the alert. A client counts only the refusals of one probe, which it starts 700 ms or more after the first.
The client alone could not tell the two cases apart: a refused key can read no configuration, because that is for members only.

**Test.** `a_connector_outlives_validators_that_restart_with_the_keys_of_an_old_checkpoint`.

**Cost.** While fewer than f + k + 1 validators are ready, a revoked key gets a timeout and not its refusal.
