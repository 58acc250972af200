# The CPU time of a pacs.008

[The connector's threads](connector-threads.md) supersede its result. It supersedes the profile in [the connector's rate](connector-rate.md).

**Problem.** One connector on 4 threads settled 17,000 to 20,000 single pacs.008 a second, and the goal is 40,000. That allows 100 us each.

## Floor and result

Profiles of `run --validators 6 --single-debtor --interface iso20022 --watchers 0 --client-threads 4`, in us for a payment of 2 KB, on hyperthreads of a busy AMD EPYC. The floors are estimates for that machine.

| part | before | after | floor | change |
| --- | --- | --- | --- | --- |
| tokenizing and the tree | 21 | 14 | 12 | `roxmltree` is now iterative, so the second tokenizer runs only near a limit or for a refusal |
| checks, ids and the content digest | 45 | 26 | 8 | no temporary strings in path searches and in the schema's tables, no normalization of ASCII, no copies of the transaction |
| the pacs.002 | 11 | 5 | 1 | tags are written directly |
| middleware and routing | 24 | 14 | 3 | one layer in place of four |
| waiting for the result | about 30 | 25 | 5 | no task for each request |
| HTTP/2 and the kernel | about 25 | 25 | 15 | |
| the client: encryption, chunks, receipts | 25 | 25 | 15 | |
| scheduler | about 10 | 8 | 2 | |
| total | about 190 | about 140 | 60 | |

The first column comes from a run with the generator on the same threads, so its last rows are rough. On a quiet machine of 32 cores, with 40,000/s offered at `--tick-ms 100`, three alternating runs:

| | settled a second | cores |
| --- | --- | --- |
| before, with the generator on the same 4 threads | 17,359; 20,312; 17,692 | 4.2 |
| after, while it refused the excess | 24,697; 23,821; 18,600 | 3.8, and 2.1 to 2.6 for the generator |

**The goal is missed.** Without refusals, 4 threads carry about 28,000/s, at 2.3 times the floor. The profile is flat: no function has over 8%, and allocation and copying have 18% together.
What is left is a tree with interned names, smaller futures, and a route that bypasses the router. Each would gain under 10%.

**Wrong guess.** A quiet machine would halve these times. It gave the same.

## Streams

A response went out in chunks of 16 KB, each with two wake-ups. On a saturated machine with 40 validators, the largest creditor's payloads then had a p99 of 10 s, against 3.2 s for the receipts.
Chunks now grow to 1 MiB while each is accepted within 100 ms. In the three runs above with 40 validators under attack, delivery followed the receipts by under 0.2 s, and before by 1.4 to 2.8 s.

## Statements

A statement downloaded, decrypted and parsed 8 MiB of payloads at a time. Six tasks do that now: 170,000 entries took 3.5 s in place of 5.4 s as CSV, in one run each.
