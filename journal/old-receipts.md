# Receipts and streams from old heights

## Problem

A receipt rebuilt its whole block from the log. Scattered look-ups ran at 139 a second, and a 10 s storm of 50% repeats held a bank at
700 transfers a second for 4 minutes. A stream or statement downloaded every member's entries.

## Where an old entry comes from

| option | bytes a transfer | a receipt reads |
| --- | --- | --- |
| inner Merkle nodes, and the batch's log record | 4 | the record with its chunks: 5 KB at 120 validators, and hundreds of KB at 6 |
| the same, with offsets into log records | about 10 | one bundle's instructions |
| entries in groups of 32, each with its range proof | 76 | 2.5 KB |

Only the last was built. It adds a third to the history at 120 validators, which is a real cost. In exchange it depends on no log format,
backfill and the archive get it unchanged, and it serves account pages too. The second is the one to try if the archive's size matters more.

My first version rebuilt the block whenever a group did not match. Two existing tests showed that this hid damage from reads and from the audit.

## Certificates

Scattered receipts all have different certificates, so 20,000 a second would need 20 cores of pairings at the client. They share one key,
so a random linear combination needs one pairing check. With it the whole load generator took 1.2 cores at 20,000 retries a second.
Its cache of 4,096 certificates served part of those, so expect 2 to 3 cores on a long history.

A batch look-up request was not added: a storm needs retries at that rate anyway.

## The storm

20,000 new transfers and 20,000 retries a second from one bank, for 10 s, on 6 validators. All rows but the last are single runs on a machine
at a load average over 70, so only large differences count.

| step | payload | slowest new transfer |
| --- | --- | --- |
| entry table and batched certificates | 2 KB | 31 s |
| look up before the erasure coding, and refund the debtor's admission | 2 KB | 18 s |
| a witness samples 7 IDs first; charge wall time less the wait for a core, from `schedstat` | 256 B / 2 KB | 6.8 s / 11 s |
| charge CPU time plus an eighth of all waits | 256 B / 2 KB | 0.7 s / 8.3 s |
| the same on an idle machine, for 15 s, 3 runs | 2 KB | 0.16 s |

Subtracting only the wait for a core was a wrong guess: waits for a busy disk still used up the member's share. CPU time alone would let
retries take all reads of a slow disk.

## Account pages

Completeness does not forbid a cost in proportion to a bank's entries. The state that a header commits to counts each account's entries, so a
page is complete if it has as many distinct ones as the counts at its ends differ by. A link to the account's previous block would prove the
same, but only backward, and needs a proof of state for each block.

A statement of 24 entries among 1.5 million took 0.37-0.49 s, against 4.4-5.1 s for the 0.1.0 client on the same validators (3 runs each).
The payload of an old entry is still located by rebuilding its block, so with payloads the validator's work follows the bank's blocks, not its entries.

## A repeated file

A file of 4 million rows took 271 s the second time, against 53 s. A profile of the validators showed one direct read of the ID index for each row. A repeated bundle's IDs executed next
to each other, so a gateway now looks up the first, and compares the rest with the ID chain. The entry table would serve too, but may be in the archive.

On an idle machine the first submission then took 26 s, and the second answered 3,117,000 rows in the 65 s that it was given: 48,000 a second, where it had been 15,000 on another machine.

That rate matches one gateway's budget for retries. A repeated bundle enters no batch, so its five standbys found it overdue, and each proved it too. Exempting a member's own validator would have left
the other five throttled, and was not tried. A client now omits the standbys after 16 such bundles. Two million rows then took 13.1 and 12.9 s the first time, and 11.7 and 11.2 s the second, with the budget unchanged.
That is still three times slower than the first time. The likely limit is one member's budget for the receipts of repeated IDs, 6 MB/s, which guards against floods of retries. I did not confirm that.

## Figures of earlier releases

In 0.2.0, 20,000 scattered retries a second beside 20,000 new transfers had a p99 of 21-23 ms, and the slowest new transfer took 154-160 ms (three runs).
In 0.1.0, executing a transfer took 363-371 ns with time-ordered IDs and 481-644 ns with random ones, and a validator that was down for 60 s at 30,000 transfers/s was ready 4.7 s after its start.
