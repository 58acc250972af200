# One link document had several meanings

## Found

Model testers, with three scripts.

| input | result |
| --- | --- |
| one leg omits `debtor` | each bank that submitted the document took that leg for its own. The second one paid both legs |
| `pelham submit --link FILE` | the document's `timeout_ms` and the own leg's `deadline` were dropped, and the leg settled 7 s after both |
| `"legs": []` beside a message | it linked the transactions, so INST payments settled without their creditor's answer |

## Cause

Two parsers read the document: one returned transfers, and the other only the legs' terms. An empty list of terms also stood for "link the transactions with each other". A leg had no mode, so the link dropped any that was stated.

## Fix

Every interface parses the document into one `LinkDocument`, from which a debtor's transfers are built in one place. `MessageLink` replaces the empty list. These are refused:

- a document in which only some legs state `debtor`;
- `payload_base64` on a leg whose payload is a message;
- `mode` or `priority` with `legs`, and an INST transaction in a link.

Requiring `debtor` everywhere would break the documented link of one debtor. A document without any names no second debtor, so nobody else has a reason to submit it.

## Tests

`documents_deadline_and_timeout_apply_to_a_transaction` and `instant_transaction_is_not_linked` in `crates/payments/tests/payments/links.rs`, and `linked_transactions_of_one_debtor_fail_together` in `crates/cli/tests/connector/scheme/links.rs`.
