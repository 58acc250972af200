# What the client verifies, and what that costs

## Problem

A certificate proves that an entry exists. Nothing in a header proves that a creditor has no other entries, or that an id is
absent. A validator that filters a creditor's stream could omit a payment, and one that answers a look-up could deny a settled transfer.
The client must also verify 500,000 receipts a second.

## Completeness of a stream

The byte counts are computed, not measured.

| option | guarantee | cost at 30,000 transfers/s |
| --- | --- | --- |
| one validator filters | none | 68 bytes and a Merkle path for each own transfer |
| f + 1 validators filter and agree | holds up to f Byzantine validators | 34 requests a block for each creditor; a stream waits for the 34th answer |
| a root of entries by creditor in the header | a proof | a second Merkle tree in every validator, where CPU is the bottleneck |
| **the client verifies whole blocks** | a proof | 2 MB/s from one validator |

Whole blocks need no protocol change and no validator CPU beyond copying. Verification took 0.07 us an entry (below), or 2 ms a second. The weakness is
catching up: a day at that rate is 176 GB. A creditor that is often offline for long would justify the second root.

Absence of an id has no such proof, short of reading the whole ledger, because the ID index is not Merkleized. It uses f + 1 agreement. So does
`BadEncoding`, which a single validator could otherwise use to withhold a payload.

## Cost of submission

Medians of 500 bundles, 2 KB payloads, n = 120, blocks of about 3,700 entries, release build, on a shared and heavily loaded machine:

| transfers in the bundle | hash, encode, sign, serialize | verify the range proof | deliver results |
| --- | --- | --- | --- |
| 1 | 28 us | 2.5 us | 0.1 us |
| 120 | 569 us | 9.2 us | 6.1 us |
| 256 | 1,229 us | 17.9 us | 13.8 us |

A transfer in a full bundle costs 4.8 us before it is sent and 0.12 us afterwards. One range proof for the bundle is 36 times cheaper than a path for each
transfer, so receipts are cut from it only on demand. The floor of the first column is BLAKE3 over the payload and over its 3.5-fold encoding, plus the encoding itself.
500,000 transfers/s need 2.4 cores for it, before TLS, which is why bundles are signed on the blocking pool and everything else stays on one task.
