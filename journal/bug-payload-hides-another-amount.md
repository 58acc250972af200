# A delivered payload stated another amount

**Found by** a model tester. A payment of 1.00 reached its creditor with a message in which ordinary code read 1,000,000.00.

| payload | cause | fix |
| --- | --- | --- |
| the transaction under a foreign prefix, and a later amount in the document's namespace | any later amount was allowed, by its local name | a later value that differs needs the namespace and prefix of the transaction's own |
| a pacs.008 inside the JSON object of a payment to an indirect participant, or after other text | only a payload that starts with `<` was read | `attachment.rs` extracts the message first |
| `x:Ccy` beside `Ccy` (a lead) | some parsers ignore an attribute's namespace | refused |

The debtor learned nothing of a withheld attachment either. JSON, CSV and `pelham transfer` now run the creditor's check before they sign.

**Tests:** `crates/payments/tests/payments/payloads.rs`, which also requires that the two checks agree on every case.
