# A lease on encryption keys

It supersedes [the earlier entry](ciphertext-for-revoked-key.md) on what remains.

**Problem.** For up to 60 s after `member revoke-key` had reported `applied`, a client whose gateways hid the change encrypted to the stolen key. An expected failure showed it.

**The earlier wrong guess.** That entry proves that no client can close the window, because a revocation can always follow its last message. That is true of the certificate.
But an operator sees only the command, and a revocation may take effect at any time before the command ends. So the command can wait for the clients, as the writer of a leased cache does.

| option | cost | verdict |
| --- | --- | --- |
| a poll before each bundle | two round trips for each bundle. At n = 120, with 120 banks and 20 bundles a second, about 130,000 requests/s | rejected by that estimate |
| the old 60 s as the lease | each revocation takes a minute | rejected |
| a lease of 5 s | each revocation takes 6 s. A client that has submitted asks 54 validators about every 3 s, in all about 2,200 requests/s. A connector did so already | built first, and undone: see below |
| half a second for each validator, at least 5 s | a revocation takes 61 s at n = 120, and 6 s on a development cluster | chosen |
| a lease of 1 or 2 s | a poll that an attack delays by a second would delay payments | rejected, not measured |

The lease counts from the poll's start to the *submission*, not to the signature. A poll that starts after the submission always suffices, so a slow link costs time and never stops payments.
The ledger skips transfers for the old key from the certificate on, as before.

**The second wrong guess** was that 2,200 requests a second are cheap. Under attack a poll takes seconds, so the lease ran out and payments waited for it.
On one 32-core machine with 120 validators, `mixed` and `traffic`, at 2,000 transfers/s, four alternating runs had a p99 of 2.6, 2.7, 2.7 and 5.9 s before the lease, and 8.2, 10.6, 11.5 and 13.3 s with it. The mean time before a bundle's batch rose from 0.5 to between 2.4 and 5.7 s.
The ledger refuses the old key from the certificate on either way, so only the command's report is later. `wait_until_connected` also makes the first poll.

**Assumptions.** Validators that are not cut off have a certificate within 1 s. The client's monotonic clock or its wall clock runs ([a suspended machine](bug-suspension-extends-key-lease.md)).

**Cost.** A client that reaches fewer than f + 2k + 1 validators sends no payloads, where it had one minute. Its other transfers no longer stop, but queue behind those.

**Tests.** `a_retired_key_gets_no_payload_although_no_gateway_announces_its_revocation`, `a_client_encrypts_no_payload_without_a_poll_of_the_configuration`,
and `a_change_that_retires_an_encryption_key_outlasts_the_leases_of_the_clients`.
