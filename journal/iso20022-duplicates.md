# One payment, three references

Release 0.3.0 only reads these aliases: see [payment identity](payment-identity.md).

## Problem

A transaction's transfer id is its `UETR`, or else comes from `TxId`. Sent once with a `UETR` and once without, it paid twice. Accepting
`EndToEndId` as a last resort would have added a third id. No id that 0.1.0 assigned may change, and connectors keep no state.

## Options

| option | fails when |
| --- | --- |
| prefer `TxId` to `UETR` | a retry of a 0.1.0 message gets a new id; banks that reuse `TxId` lose payments |
| look up the `TxId` id before paying under the `UETR` | the `UETR` came first, or both come at once |
| a table in the connector | there are two connectors, or `pelham submit` |
| search the debtor's history | unbounded, and still racy |
| use up the `TxId` id itself with a zero transfer | a look-up of that `TxId` would say "rejected" for a settled payment; a customer's `EndToEndId` could use up the bank's ids |
| several ids for one instruction in the ledger | never, and it needs one commit. But it changes the entry format, receipts and the ID set |
| **aliases in their own namespace** | never; it costs a second commit |

The ledger's one atomic operation is "the first instruction with an id wins". An alias uses it as a write-once register whose value is
the transaction's claim. A loser reads the holder's claim and submits *under the holder's transfer id*. So there is no lock to release: if
the holder crashed before paying, the loser pays, and the ledger's own rule keeps it to once.

## Which aliases

One for `MsgId` with `EndToEndId`, and one for `TxId` with the values, both in the same commit.

- `TxId` alone was the first guess. A bank that restarts its `TxId` daily and relies on `UETR` would hit yesterday's holder every time.
- Leaving `EndToEndId` out would spare the common `UETR`-only message its second commit. But that message without its `UETR` was refused by
  0.1.0 and is accepted now, so it would be a new way to pay twice.
- Two concurrent copies can win one alias each, and would then follow each other and both pay. The `TxId` alias breaks the tie. A unit test
  runs every assignment of winners.
- Resolution is transitive. With only `EndToEndId` first, then `TxId` added, then a new `MsgId`, the third copy reaches the first through the second.

Transfers from 0.1.0 and from CSV have no aliases, so a transaction with both references also looks up its `TxId` id. The reverse cannot be
known without reading all history: 0.1.0 paid under the `UETR`, and the copy has none. Submitting the original again registers its
aliases, which is the upgrade step.

## Retries with other bytes

The payload's hash is part of the instruction, so a new `CreDtTm` was a conflict. Comparing only the amount and the creditor would report ACSC
for another customer's payment under a reused id. So on a conflict we fetch the original payload and compare the transaction's content. The
hash of the whole message is accepted without a read, which covers unsplit 0.1.0 payloads and everything that 0.1.0 paid and is now refused.

## Measured

Six local validators, development builds, a shared 32-core machine with a load average of 15.

| run | result |
| --- | --- |
| one pacs.008 for each request, 500/s, 9 runs | p50 108-134 ms, p99 130-168 ms; the library beside it: 60-73 ms and 80-98 ms |
| a message of 10,000 transactions with `UETR`, or with `TxId` | 0.8 s; again 0.6-0.7 s |
| the same with both, which adds a look-up for each | 1.9 s; again 1.7 s |
| each of those with a new `CreDtTm`, which reads every payload | 11.9-12.5 s |

18 messages were submitted with the 0.1.0 binary, which paid 16, and then again after an upgrade of its cluster. All 16 got their original
location. With a new `CreDtTm`, 10 did, and the 6 whose meaning had changed were rejected. None paid again.

An aliased transaction adds 68 or 136 bytes of entries and one or two ids to the ID set. Moving aliases into the instruction would remove
the second commit, and is worth doing when the entry format next changes.
