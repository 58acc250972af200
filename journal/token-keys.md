# Signing in a PKCS#11 token, with a separate decryption key

It supersedes "the client key is also the decryption key" in [payload-encryption.md](payload-encryption.md).

## Problem

`client.key` was one plaintext secret that signed, decrypted and rotated itself, so a copy spent the bank's balance. A model that tried 0.6.0 as a bank named that as a reason to fail a security review.
Payloads were encrypted to the Montgomery form of the Ed25519 key, and fingerprints were keyed by its seed. A token exposes neither.

## Registering the second key

| option | verdict |
| --- | --- |
| the member declares it in an operation of its own | until then debtors encrypt to a key that decrypts nothing, and those payloads are lost |
| only a rotation installs a pair | every account and operator would start with a key in a file, and a lost token could not be replaced by another |
| a new variant of each of the seven operations that add a key | the same logic seven times |
| **one wrapper, `WithEncryptionKeys`, and one map in the configuration** | chosen. Key indexes, envelopes and old digests are unchanged. Its decoder accepts only those seven tags, so it cannot nest |

An encryption key needs no proof of possession and need not be unique. A member that names another's key only loses its own payloads, because the transfer key covers the debtor and the creditor.

## Not blocking

| signature | where it waits |
| --- | --- |
| any | in a queue for 8 threads with a session each, for at most 10 s. A call into the library cannot be cancelled |
| a bundle | on the blocking thread that already encrypts it, with retries until its last caller's deadline. The driver used to sign a partly executed bundle again on its own task, and now hands that over too |
| a TLS handshake | on a blocking thread that runs the whole handshake, because rustls has no asynchronous signer. `block_in_place` would stall the timeouts and the other connections of the same task |

A session key that the token certifies once would take the token off the payment path. It was rejected, because a copy of it spends the balance until it expires.

After a failed session the library is finalized and initialized again, at most once a second. The process ends with `_exit`, because the library's exit handlers would free what a running handshake still uses.

## Wrong first guesses

- A command simply failed if the file's current key could not sign. After `member replace-key` for a lost token, that key stays the file's current one, so the file now marks pending keys, and a command tries those.
- The network id of a version 2 genesis gained the map before the Python verifier did, which refused every new receipt for a few commits.
