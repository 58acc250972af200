# A client could encrypt to a revoked key without a limit

**Found by** the developers, by reading; it was not reproduced on real processes.

**Cause.** The refresh every 30 s proved the configuration only as of the newest header from the client's own gateways, and a failed refresh changed nothing. Byzantine gateways could thus hide a revocation
for as long as the client used no other, and pass each payload to the key's thief. The ledger skips such transfers, but the ciphertext has been sent.

**Fix.** The refresh is a poll of f + k + 1 validators, and the client signs nothing 60 s after the last one. A command polls at its start, and the connector accepts a payment only within 5 s of a poll.

**What remains.** No client can know of a revocation that is certified after its last read, so some window is unavoidable while debtors encrypt. Even a poll before every bundle would leave the time until the bundle is sent.
The thief can read all earlier payloads for that key in any case.

**Test.** `a_client_signs_nothing_after_a_minute_without_a_poll_of_the_configuration`.

**Cost.** A poll every 22 to 30 s for each client that submits. A client that reaches fewer than f + k + 1 validators stops paying after a minute.
