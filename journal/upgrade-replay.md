# Replaying old requests after the upgrade

Extends `cut-over.md`. Supersedes its rule for unreadable returns, and the open case of `payments-needed-block-1.md`.

## Method

A model that had written none of the code paid through the connectors of the released programs, upgraded with two kills, and sent each request again three times: twice in random order, and once after a key loss.
The requests came in families of up to 9 whose references overlap: both message types under each registration, JSON transfers, resolutions, returns and rejections for lack of funds.
Each run had 600 to 1,100 requests, on each release, on a new network, and on one ledger that passed through all six releases. The golden ledgers have no overlapping references, and had shown none of the bugs below.

These runs found no wrong payment:

| run | result |
| --- | --- |
| 25 unusual ids (decomposed Unicode, padding, UUID forms, placeholders) through CSV, `transfer`, `fund` and `TxId`, on 0.1.0, 0.2.0, 0.3.0 and 0.6.0 | none of 276 settled requests paid again |
| a kill with 20,000 rows, 1,000 transactions, returns and an open proposal in flight; the upgrade without the archive; then concurrent repeats, regenerated copies and migrations | exact balances |
| 40 CSV files, each cut at its last 16 characters and saved in 4 dialects, on a new and an upgraded network | 211 of 800 accepted; exact balances |

## Bugs

| case | answer | rule now |
| --- | --- | --- |
| a settled message whose id of today belongs to another entry, such as a resolved or a rejected id | AB03 or `ORIGINAL-RJCT`, which invite a new attempt: 19 of the 1,588 requests of 0.1.0 and 0.2.0. A bare AM05 under a fallback id, and a bare FF01 for a `TxId` that 0.1.0 accepted | every rejection first looks for the message under its old ids |
| a pacs.028 about a migrated message | RJCT AM05 | the old payment's outcome, if it has every stated value; PDNG if its key is lost |
| an old return's copy with another original | paid | `pelham migrate` closes each old `RtrId` |
| an old return's copy with another amount, after a key loss | paid | an unreadable settled return stops all returns of its payment, as in 0.6.0 |
| a transfer or a copy under the `TxId` of an unreadable message of 0.2.0 | paid, and only the lost key could prevent it | a repeat of the message closes its keys |
| a member that had not migrated when heights were lost | never paid again | `pelham migrate --from-height` |

## Options

**Old `RtrId`s.** Returns could wait for that pass, as payments wait for the first. But it reads a member's whole history, on every upgraded network, so a large bank could return nothing until it ends, and none while the archive is down.
Earlier releases paid such a copy too. So it is an upgrade step that nothing waits for. The return index of 0.6.0 is no substitute: it omits returns by `UETR`.
Nor can a member without old returns be exempted: an old return is found only from its original, and no release wrote a record that the member has none. Only the pass itself shows that.

**Unreadable messages of 0.2.0.** Their aliases are public, and a look-up before each payment would need no step. That is the check that limited the library to 2,500 transfers/s, and each interface would need it. The bank has the messages, and the migration lists them.

**Lost heights.** No client can tell them from an outage, so skipping them after a timeout could pay twice. The bank states the height.

**Copies that an old release answered from another payment's entry** by `MsgId` and `EndToEndId` left nothing that a migration could read. They pay if they are sent again, 7 of the 960 requests of 0.2.0, and resolving them is an upgrade step.

## Wrong guesses

The [property test](payment-model.md) refuted two first versions. A pacs.028 got an unreadable CSV row's outcome, because selection skipped the references of every unreadable old entry; it now skips only those of an entry that is long enough for a message.
And a transaction without a valid creditor was taken for an unreadable old message, with nothing compared.

Its checker now permits the three new answers. One is a change: after a key loss, a rejected transaction with an old message's first reference and values is reported as that message's duplicate, whatever its content.
