# A request's answer is the entry under its id

## Problem

Through 0.6.0, "the same payment" was a similarity over `UETR`, `TxId`, `MsgId`, `EndToEndId` and the values. It was not transitive, so no set of ids could represent it, and each answer was a search over a growing ledger.
Records were committed before their payment and stayed if it failed. Their pointers were encrypted, so every rule had a second version for a lost key. A return had no id of its own.

Three releases of patches grew `crates/payments` from 4,323 to 11,609 lines. On a fresh network of 0.6.0, the same bytes got ACSC and later CH21, a refused transaction used up its `UETR` in 20 of 20 races,
and one `RtrId` with a corrected `OrgnlUETR` moved 200 EUR for 100.

## Options

| option | result |
| --- | --- |
| more rules in the search | each release's fixes lengthened the known issues |
| only the id, no keys | a CSV row under a settled message's `TxId`, or a regenerated `UETR`, would pay again |
| a third key of `MsgId`, `EndToEndId` and values | stops a copy of the other message type without a common reference, but refuses distinct payments |
| validators cap returns | execution would need the original's amount, and so the archive |
| **atomic groups, and the answer from the id's entry** | chosen |

## Decision

A transaction is one group: its payment and up to two keys. If a key is in use, the client closes the id as `duplicate`, so the refusal is an entry too. A return's id follows from its `RtrId`, and its key is the first unused slot of its original.
One stated value selects an original, and the others are only compared. `docs/integration/iso20022.md` and `docs/integration/exceptions.md` have the rules. They run over the trait `Ledger`, so tests can drive them in memory.

Details that the rules leave open:

- **Selection tries `OrgnlUETR` before `OrgnlTxId`** when no registered element is stated. A `UETR` is always an id or a key, while a `TxId` may be neither.
- **A stated reference that the entry lacks is a mismatch**, unless it maps to the id of a transfer that is no message. Skipping it would let `OrgnlMsgId` and `OrgnlTxId` of a message select a CSV row.
- **A closed id answers a pacs.028** only if it was selected by a `UETR` or by the sole registered element. A message can settle beside a closed `EndToEndId`.
- **The original's payload is still read**, for `InstrId`, type and date, and for the references of an entry without hashes. Without the key, those comparisons are skipped instead of pending.
- **An advice keeps AG03** if the cover payment has its id. AM05 would call it a duplicate. Resolving an advice closes nothing, because that would stop the cover.
- **Resolving closes an invalid transaction** only if time or a configuration can make it valid. Closing after AG01 would use up the `UETR` of another bank's payment, which this one may have to forward.
- **A repeated id within a message gets AM05 without a look-up.** A look-up would race the first transaction, and give different answers to the same bytes.
- **A return reads an old release's slots before its own id.** Old `RtrId`s were unique only for their payment, so a later return with that `RtrId` must not replace the old one's ACSC.
- **A look-up by `RtrId` is explicit.** A fallback from an absent payment id to an equal `RtrId` would report the return's settlement as the payment's.

## Results

Debug build, 4 validators, on a busy machine, one run each:

| case | 0.6.0 | now |
| --- | --- | --- |
| 2,000 CSV conflicts | 25 s | 0.3 s |
| returns that stay PDNG, of 10,000 resolved with `--timeout 5` | 5,100 to 8,000 on 2 cores | 0 |
| entries for a lone pacs.008 with `UETR` and `TxId`, once registered | 3 | 2 |
| reads for the repeat of a message after a key rotation | its payloads | none |
| refused transactions that use up their `UETR`, of 20 races | 20 | 0 |

The 0.6.0 figures are from a release build on 2 cores, so the times are not comparable beyond their order of magnitude.

One protection is given up: a copy that shares neither its id nor a key with its original pays again. That needs different registered elements for pacs.008 and pacs.009, and a copy sent as the other type.

## Wrong guesses

- `resolve ID` first took every conflict of its close for a duplicate. A close matches no payment, so any payment under the id is the answer.
- The example pacs.009 had only `TxId`s, and relied on its first submission to register them. With explicit registration it got CH21 on a development cluster, so it now has `UETR`s.

## Supersedes

`payment-identity.md`, `iso20022-duplicates.md`, `false-returns.md`, `large-resolution-stays-pending.md`, `sequential-conflict-reads.md`, the identity rules of `returns-and-notices.md`, the markers of `already-settled.md`,
and every entry about records, aliases, content ids, fallback ids, return closures, the return index, or selection after a key loss.
