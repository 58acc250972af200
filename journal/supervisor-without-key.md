# A supervisor with a revoked key silently missed payloads

**Found by** a model tester (`supervisor_misses_payloads_after_revocation`).

**How it showed.** Between `member revoke-key` and `member replace-key` of the supervisor, every payment settled with a payload that it can never read. Nothing said so.

**Cause.** No key exists to encrypt to, and `get_recipients` then omits the supervisor.

**Decision.** The behavior stays. Refusing those payments would let one revocation stop the whole network, and refusing the revocation would leave a stolen key in force.
`replace-key` alone leaves no gap. The proposal that the operators approve now states the loss, and so does `docs/privacy.md`. This is no fix of the gap itself, and the README lists it.

**Test.** `revocation_of_the_supervisors_key_states_that_it_loses_payloads`.
