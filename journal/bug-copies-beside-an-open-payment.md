# Concurrent copies paid twice beside an equal open payment

**Found by** a model tester of [the fix for connectors that disagree](bug-copy-under-another-setting.md), which was incomplete.

**Steps.** A bank has `UETR` for pacs.008 and `EndToEndId` for pacs.009, and one of two connectors has `unique_transaction_id = false`. An equal payment with another `TxId` is reserved. Each connector sends a copy of a second payment, with its own `UETR`. Both paid in 78 of 1,000 pairs.

**Cause.** Such copies share only a successive type key, and there were two ways past it:

- A connector looked for the other setting's key before it read the type keys. The original could be certified between these reads, and was then passed as an equal payment.
- Once the open payment had settled, the connector with the setting took no type key, while the original was in flight with the next one. A test showed this after the first fix.

**Fix.** The other setting's key is read last. A payment with a reusable `TxId` takes the next unused type key even after an equal one has settled.

**Cost.** Under those settings the first four equal payments take one type key each, so concurrent ones take one commit each, and one of them can overtake a link's leg. The default settings have no type key.

**Test.** `concurrent_copies_beside_an_open_payment_pay_once`.
