# Payload encryption

## Problem

Any validator could reconstruct any payload, and every member could test a guess against `payload_hash`. Encryption had to keep
three things: a retry's outcome, `pelham verify --payload`, and the keys of networks that already exist.

## Options

| question | option | verdict |
| --- | --- | --- |
| keys | a separate X25519 key for each member, registered in the ledger | A creditor that has not registered yet cannot be paid privately, and rotation has two keys to keep in step. |
| | HPKE for each transfer | A curve operation for each reader costs far more than the 2 us of all other work. |
| | **the Ed25519 client key in Montgomery form** | Every genesis has it. libsodium offers the conversion, and advises separate keys for new designs. The price: no forward secrecy, and retired signing keys are kept. |
| nonce | random | Every retry has another instruction, so each needs a payload read. |
| | the transfer id | A conflict under one id reuses the keystream. |
| | **a salted commitment to the plaintext (SIV)** | 32 bytes serve as nonce, authentication tag and commitment. AES-GCM alone would let a debtor build one ciphertext with two readings. |
| length | the envelope as an ordinary payload | No validator changes, but `payload_length` and the 64 KiB limit change their meaning, and a magic prefix must tell old payloads apart. |
| | one overhead for each bundle | Planned first. References have different lengths, and padding them makes a transfer's bytes depend on its bundle. |
| | **one byte for each instruction in the bundle** | Entries and old bundles keep their bytes. |
| receipt | include the transfer key | A receipt and any validator together would reveal the payload. |
| | **include the salt and the body's hash** | It confirms a payload, as before, and decrypts nothing. |
| retry after a rotation | a second, 32-byte commitment in each instruction | Half as many instruction bytes again for every validator, and its key could never be rotated. |
| | **read the original and compare** | Only when the values and the length match and the hash does not. Without the retired key the result is `unknown`, because `conflict` invites a second payment. |

## CPU time

Microseconds for one 2 KiB payload, from `examples/benchmark.rs`, in alternating runs on a busy machine. The code is 34 of 120.

| change | operation | before | after |
| --- | --- | --- | --- |
| hash payloads in 16 lanes | hash | 1.9 to 2.0 | 0.4 to 0.5 |
| AES-256-CTR in place of ChaCha20 | encrypt and hash | 3.6, 3.9 | 2.3, 2.4 |
| | hash and decrypt | 3.7, 3.9 | 2.2, 2.4 |
| erasure-code in 1 KiB stripes, with vectorized packing | encode, without heap trimming | 4.9, 5.1 | 3.4, 3.5 |
| | encode, with glibc's trimming | 10.9, 13.9 | 3.3, 3.4 |
| hash chunks in place | encode | 3.9, 4.7 | 3.1, 3.4 |
| the client reuses its chunk buffer | root | 3.1, 3.4 | 3.3, 3.3 |

The last change gains nothing here. It targets the page faults in a profile of the busiest client on 2-core machines, as does the TLS reader's
earlier reservation of a message's memory. Neither was measured alone.

Six pairs of simultaneous runs of the command below, with and without `--plaintext`, at a load average of about 120 on 32 cores:

    pelham-bench run --validators 16 --tick-ms 100 --client-threads 2 --rate 8000 --duration 10 --watchers 16 --random-ids --seed SEED

| cores | encrypted | plaintext | difference of the means |
| --- | --- | --- | --- |
| validators | 1.56, 1.76, 1.64, 1.46, 1.67, 1.73 | 1.57, 1.80, 1.62, 1.57, 1.65, 1.63 | -0.2% |
| clients | 0.34, 0.39, 0.37, 0.33, 0.36, 0.38 | 0.30, 0.34, 0.28, 0.32, 0.34, 0.33 | 14% |
| both | | | 2.1% |

## Throughput

Transfers/s at saturation on an otherwise idle virtual machine, with the command in release 0.2.0's `docs/concepts/privacy.md`. Its host was busy until the fourth
pair, so the last two pairs, which differ by 3.8% and 3.9%, are the most reliable. Saturation was not compared at 120 validators.

| pair | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| plaintext | 33,420 | 62,534 | 66,803 | 77,817 | 75,867 | 82,327 |
| encrypted | 65,452 | 59,279 | 62,716 | 78,720 | 72,995 | 79,107 |

## What failed

- Saturation runs on that machine gave 4,200 to 13,500 transfers/s for either variant, and five earlier pairs timed out at a load average of 200.
- ChaCha20 was expected to be negligible. Its crate uses only AVX2 by default, and it became the largest item of a creditor's profile.
- The first test of what a gateway receives passed because its fixture dropped the payloads. Its unencrypted control showed that.
- Clients first relied on gateways to push a revocation. One Byzantine gateway could then make a new client encrypt to a stolen key, so a client
  now demands a proof of the configuration. The test for that fails without the demand.
