# Payloads and revoked keys

In 0.2.0 a payment between `member revoke-key` and `replace-key` settled with a payload that only its debtor could read. A client that had not
heard of a revocation encrypted to the revoked key for up to 30 s, and that settled too. Validators hold only chunks, so they cannot read an envelope's key indexes.

| option | verdict |
| --- | --- |
| the client or the gateway checks the key | a revocation can always be ordered between that check and the block |
| a rejection such as `stale_key` | it uses up the id, so every rotation would fail the payments in flight |
| a key index for each instruction | 2 bytes a transfer, and no more precise than a height |
| skip the whole bundle | each rotation by a hostile member would delay up to 255 payments to other banks in every bundle |
| a grace period for a key that its owner rotated | an owner also rotates because it suspects a theft |
| **the bundle signs a configuration height and the supervisor; execution skips single instructions** | 11 or 13 bytes a bundle |

Old bundles lack the field, so old blocks replay unchanged, without a block version. The golden network of 0.2.0 has such a payment above its checkpoint.

A refusal has no certificate of its own. The client gives it only with a certified configuration in which the creditor has no key, and an absence of the id
at that height or later. Any later key is newer than the signed height, so no copy of the refused instruction can settle.

The client encrypts again only after a gateway reports `PartlyExecuted`. Doing so on every new configuration would save the affected payments a commit,
but would let a member make all banks send copies once a second. It keeps each plaintext until the result, which doubles the memory of pending payloads.

## Repeated batches

A batch with a skipped instruction cannot count as complete, because another configuration may execute that instruction. In 0.2.0 one bundle under a
revoked key in each batch made a Byzantine proposer's repeat of the window cost 80 ms instead of 0.2, and stale keys would give any bank that lever.
A revoked signing key is final, so it no longer counts. The other batches are skipped while the configuration is unchanged, and a block that changes
it runs a second time with them. A member can cause that only with its 128 rotations. Making every verdict final would have needed a new block version.
