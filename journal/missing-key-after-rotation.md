# Streams delivered `missing_key` after a rotation

**Found by** three model testers, with the reproduction scripts `rotation_stream_missing_key`, `rotation_drops_payloads` and `rotation_streams_missing_key`. After a plain `key rotate`,
`watch` and the connector's streams delivered the next payments without payloads, and their cursors moved on.

**Cause.** A failed decryption refreshed the configuration and tried again at once with the old keys. Another task loaded the new key later.

**Fix.** The keys that decrypt no longer depend on the key that signs. After `MissingKey`, the read loads the key file itself and decrypts again. A rotation saves its key before the ledger
has it, so one load after the entry suffices. A file that cannot be read is retried until the read's timeout. A file without the member's current key is an outdated copy,
so the read fails with `KeyRefused` and no cursor moves. Statements and the comparison of retries use the same function.

**Tests.** `a_payload_is_missing_its_key_only_if_the_reloaded_keys_are_current_and_lack_it` and `a_watch_gets_the_payloads_for_a_rotated_key_and_exits_after_a_revocation`.
Two older tests expected `MissingKey` for a thief with a revoked key. They now expect `KeyRefused`, which also follows only a failed decryption.

**Cost.** One read of the key file for each page that has a payload of a lost key.
