# Bytes in the log and in ACKs

## Problem

At 30,000 transfers/s under `mixed`, 120 validators wrote 700 MB/s to one disk, and long runs collapsed when
that disk slowed down. The machine was shared in all runs.

## Where the bytes go

One honest validator's log, parsed, in KB for each 30,000 distinct transfers. The first run met 2 s for its
first 8 s. The second was overloaded throughout.

| content | mostly healthy | overloaded |
| --- | --- | --- |
| instructions | 1,950 | 1,950 |
| chunks | 1,723 | 1,711 |
| junk of flooders | 401 | 496 |
| repeated bundles, from hedges and replays | 350 | 1,441 |
| chunk proofs | 237 | 198 |
| statements | 157 | 279 |
| bundle headers and digests | 154 | 128 |
| votes and notarizations | 81 | 123 |
| padding to 4 KiB | 55 | 96 |
| batch headers, framing and summaries | 43 | 34 |
| batches written twice, first without chunks | 21 | 30 |
| total | 5,173 | 6,485 |

In the first run the ID index held another 720 KB and the history 100 KB on the same scale. Instructions and
chunks are 71% of the log, and hashes, IDs and chunks do not compress. So there is no large gain.

## Changes

Each gain was counted separately in one log of 43.9 MB, from an overloaded run, that would have had 51.8 MB.

| change | saved |
| --- | --- |
| a repeated bundle is a reference to its first record | 4.9 MB, 9.5% |
| LEB128 integers, and no repeated currency | 3.0 MB, 5.9%; 9 bytes an instruction |

The first matters most under overload, when clients hedge. A reference needs the same signature, which the bundle's
digest does not cover. Its source may be at most 8 times the bundle's size, which bounds the reads that a peer
can cause. Healthy runs wrote 5.9 MB/s a validator before, and 5.3 to 5.5 after, with other changes between
them. No 60 s run was repeated.

That bound counted bytes only. Byzantine authors can log thousands of 400-byte records and then refer to them, and
reading each costs a disk access or a gap of up to 32 KiB. By calculation, one request within its 8 MiB budget could
hold several hundred MB. A reference now counts as at least 16 KiB.

Proofs are needed to serve chunks, and logging statements less often would weaken the detection of old disks.

## Shorter ACKs: not built

An ACK is 34 bytes for each batch. These options were analyzed, not measured.

| option | objection |
| --- | --- |
| a 128-bit digest | the author finds a collision with 2^64 hashes, and two digests become available under one name |
| the same, keyed by the round's notarization | bounds the author's time only while rounds advance; safety must hold under any delay |
| a 128-bit tag with a salt that the sender picks later | sound, but a validator without the batch learns no digest, so READYs must carry it and take a step longer under `withhold` |
| a bitmap and one hash | a receiver that lacks one batch cannot check it, and one Byzantine author forces the fallback in every round |
| a bitmap in place of the author indexes | saves 5% |

A salted linear tag, from which any two ACKs give the digest, would avoid the extra step. It needs decoding with
errors on the path that safety depends on, to save about a sixth of the received bytes.
