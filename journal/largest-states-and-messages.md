# The largest states and messages, with a kill, a wipe and a backlog

**Question.** What breaks at the documented limits, when ordinary faults come on top?

**Method.** Four validators and their connectors ran as release builds on six cores, which other programs shared, with their data in memory. So times are upper bounds, and compare only roughly. Another bank paid every 50 ms throughout.
Each answer was compared with its creditor's stream, and with the balances. Each run ended with an audit of a validator that had been wiped.

## States

| state | on top | the other bank's slowest payment | result |
| --- | --- | --- | --- |
| 4.2 million open payments of six banks: 2.8 million queued, and 1.4 million reservations with one deadline | opening them | 0.5 s | held; a validator took up to 2.6 GiB in any phase |
| | a kill; a wipe | 0.1 s | ready after 22 s; after 40 s |
| | the release of all queues, with a kill | 0.3 s | held |
| | the expiry, with a wipe | 0.7 s | held |
| | seven streams from the first block, of 1.2 to 1.4 million items each | 0.1 s | each payment once as open and once as final, in 42 to 96 s and 750 MiB |
| 16,000 accounts with a balance in each of 28 currencies, and a directory up to the limit of 6 MiB | a kill; a wipe | 0.1 s | ready after 0.6 s; after 11 s |
| | a cut-over with 447,929 entries, while a validator is down; a wipe after it | 1.6 s | ready after 3 s; after 26 s, with a peak of 1 GiB |
| | streams from the first block, statements, past balances, 24 key rotations | 0.3 s | held |
| a configuration of 6 MiB, with 106,500 directory entries | the same | 0.5 s | held; the next change was refused with the limit |
| 16,000 accounts and 48,000 directory entries | 33 members rotate their keys without a pause | 0.6 s | [13 ms of the executor for each](bug-rotations-copy-the-configuration.md) |

## Messages

The bank's connector and a validator were killed during each first attempt. That validator was wiped during the repeat, which had to give the same locations. A stream then read the backlog with payloads.

| request | the attempt after the kill | the repeat | result |
| --- | --- | --- | --- |
| a pacs.008 of 100,000 transactions and 244 MiB | 19 s | 13 s | held, in 1.4 GiB |
| a pacs.009 of 100,000 | 4 s | 5 s | held |
| a pacs.004 of 100,000 | 64 s with PDNG, and 24 s | 6 s | held |
| `resolve` of 100,000 | 7 s | 7 s | held, and the message then paid nothing |
| a queued pacs.008 of 100,000 | 24 s | 45 s | [never answered](bug-repeat-of-open-payments-never-ends.md) after its end, for a bank without a validator |
| a two-phase pacs.008 of 100,000 | 59 s | three attempts | the same bug |
| a pacs.002 and `/v1/answers`, with 10,000 answers | 9 s | 9 s | held; a stream [downloaded payloads twice](bug-stream-downloads-payloads-twice.md) |
| a pacs.028 of 1,000; a camt.056 that cancels 880 | 2 s; 1 s | 3 s; 1 s | held |
| batches of 10,000, and of 95 payloads of 64 KiB | 0.8 s | 0.6 s | held |
| a CSV file of 1,000,000 rows, without a kill of `submit` | 24 s | 20 s | held |
| with the fixes, a CSV file of 300,000 queued rows, in the same way | 31 s | 51 s, and 151 s after their end | held |

With the fixes, the pacs.008, pacs.004, pacs.002, pacs.028 and camt.056 runs held for two banks without validators too.

## Not changed

- **A block expires at most 16,384 payments.** The limit bounds the time of a block, and [debtors share it equally](open-payments.md#fair-expiry). The 1.4 million reservations had all expired 3.1 s after their deadline, in one run.
- **A wiped validator is ready only with its whole history.** That took up to 101 s for about 1 GB, and 190 s while a test suite shared the cores.
- **An answer without a location or `InstdAgt` is searched among all accounts.** With 16,000, one request covers two ids. This was read in the code, and not run.
