# Expired and revoked client certificates kept paying

**Found by** two model testers, and the last two rows in the review of their finds.

| symptom | cause | fix |
| --- | --- | --- |
| an expired certificate paid for as long as its caller resumed sessions | a resumed handshake verifies nothing, and issues new tickets | no resumption under mutual TLS |
| a revocation was ignored behind its authority's older list | `webpki` consults only an issuer's first list | superseded lists are dropped, and each other one revokes |
| a revoked or expired issuing authority was trusted if `--tls-client-ca` had it | `webpki` checks no trust anchor | only the authorities that are valid at the time of the check are anchors |
| removing the only authority revoked nothing | an empty file was invalid, and kept the previous content | it removes all authorities |
| an expired server certificate counted as valid | nothing read its dates | it is an invalid file |

Passing every authority that is not self-signed as an intermediate was rejected: a file with only an issuing authority, or without the root's list, would have locked out all callers. Keeping only each issuer's highest list number is not enough, because the lists of several distribution points are all current.

**Cost.** Each connection under mutual TLS takes a full handshake.

**Tests.** `crates/connector/src/http/tls/tests.rs`.
