# A client could encrypt to a revoked key without a limit

**Found** by reading; it was not reproduced on real processes.

**Cause.** The refresh every 30 s proved the configuration only as of the newest header from the client's own gateways, and a failed refresh changed nothing. Byzantine gateways could thus hide a revocation
for as long as the client used no other, and pass each payload to the key's thief. The ledger skips such transfers, but the ciphertext has been sent.

**Fix.** The refresh is a poll of f + k + 1 validators, and the client signs nothing 60 s after the last one. A command polls at its start, and the connector accepts a payment only within 5 s of a poll.

**What remains, and why no client can fix it.** Take two runs in which the debtor receives the same messages until it sends a bundle. In one, the creditor's key is revoked after the last of them was sent. The debtor sends the same bytes in both.
In the other run the transfer must settle without further help from the debtor, and the creditor must read it with the old key. So in the first run that key opens those bytes too, and a Byzantine gateway can pass them on.

| option | why it was rejected, without a prototype |
| --- | --- |
| a strict poll before each bundle | It leaves the time from the poll to the last resubmission. At n = 120 it asks 77 validators, which under full attack is every one that can answer, and then waits for up to 2 s |
| a shorter limit than 60 s | It leaves a window, and stops payments in shorter disturbances. One honest gateway already ends the window, because it pushes the revocation |
| a second layer of encryption that the committee removes after settlement | It avoids the argument, because the key alone then opens nothing. But it is another protocol, with a threshold decryption for each bundle |

The thief can read all earlier payloads for that key in any case. `known_issue_a_client_encrypts_to_a_key_until_it_learns_of_its_revocation` shows the window.

**Test.** `a_client_signs_nothing_after_a_minute_without_a_poll_of_the_configuration`.

**Cost.** A poll every 22 to 30 s for each client that submits. A client that reaches fewer than f + k + 1 validators stops paying after a minute.
