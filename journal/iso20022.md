# Reading ISO 20022

## A tree, not generated types

Ten public sample messages span seven versions, three envelopes, namespace prefixes, and one message without a `Document` element.
Types generated from the schemas need one set for each version and refuse the next one. Settlement needs about a dozen elements, whose
names barely change. So the parser finds the `GrpHdr` by its namespace and reads direct children by local name. All 12 transactions of
the samples give their documented id, parties, amount and currency. Their pacs.002 answers, and a camt.053, validate against the
published schemas.

`roxmltree` checks well-formedness strictly and gives byte ranges, but it builds a whole tree. A first pass with a non-recursive
tokenizer enforces the limits on depth, attributes and DOCTYPE. A pacs.008 of 2 KB, with its pacs.002, costs the connector 117-128 µs
of CPU against 94-121 µs for a JSON transfer (shared machine), so a one-pass parser has little to gain.

## What the creditor of a multi-transaction message receives

| option | gain | cost |
| --- | --- | --- |
| the whole message | byte for byte, so a signature in the envelope still verifies | each creditor sees the others' transactions; at most 64 KiB |
| the message without the other transactions | private; messages up to 8 MiB | changes `NbOfTxs` and drops the totals |

Both are built. The whole message is the default, because byte-for-byte delivery is the promise. `split` selects the other. Switching
by size was rejected: what a creditor receives would then depend on a threshold that the sender does not see.

## Two equal transactions in one message

With the same id, amount and payload, the ledger takes the second for a retry, and both would be reported ACSC although one was paid.
The second is rejected with AM05 before submission. Batches and CSV files refuse repeated ids for the same reason.
