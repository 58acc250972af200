# The configuration in parts

## Problem

With 10,000 accounts the configuration has about 1 MB. A connector proves every 1.5 s that its copy is current, and did that by downloading and hashing all of it. After any change, each of a client's gateways sent all of it too.

## Options

| option | verdict |
| --- | --- |
| send the operations since the client's height | the client would have to execute them, with balances and the block's time. A validator would need an index of them |
| a structural difference to an earlier configuration | a validator keeps several of up to 6.5 MiB, and has none after a restart. Each new field needs code |
| a Merkle tree of accounts under the header | changes the digest that old headers commit to, and the directory and the keys need trees of their own |
| content-defined chunks of the encoding (FastCDC), of which the client names those that it has | chosen: no state, no knowledge of fields, and the same digest |

A request has 16 bytes for each part of about 8 KiB. A hash of 8 bytes would let a member, which chooses its keys, search for two versions of a part that collide, after which no client could complete a delta.
If the certified digest is the known one, the client decodes and hashes nothing. A subscriber ignores a delta for a height that it has already proved, or 1 KB from a Byzantine gateway would cost it the decoding of a whole old configuration.

## Result

With 10,000 accounts a response takes under 2 KB if nothing has changed, and a few parts after a change to one member, in place of 0.8 MB (`configuration_parts.rs` in the gateway's tests).
After a change, a client still decodes and hashes the whole configuration once.
