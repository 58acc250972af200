# One identity for each payment

## Problem

Release 0.2.0 linked a transaction's references by [aliases](iso20022-duplicates.md), and matched returns and status requests by fallbacks. Both gave false final answers:
`resolve` of a `TxId` certified `expired` for a settled payment, and a return of a pacs.008 was booked against a CSV payment whose id was its `EndToEndId`.
The aliases also took a commit of their own before each payment.

## Options

| option | verdict |
| --- | --- |
| keep the aliases, and make each interface read them | two commits, and a transfer can still race a message |
| only the registered element | a CSV row under the `TxId` of a `UETR` payment, which 0.2.0 stopped, would pay |
| refuse other interfaces for members that send messages | breaks banks that use both |
| **the registered element, and a guard for the other unique reference in the same bundle** | one commit. The ledger checks it, so the library cannot race it either |

A guard costs one entry. `EndToEndId` gets none, because customers choose it and repeat it. Aliases are still read, but only by members that sent messages before they registered.

## Where the answer is a refusal

| case | the convenient answer | why it is unsafe |
| --- | --- | --- |
| `resolve` of a `TxId` or an unused id, by a member that sends messages | the payment's outcome, or `expired` | the message may be in flight under its `UETR`, and an `EndToEndId` has no entry at all |
| `resolve` of a rejected transfer's id, by such a member | that rejection | a later message with that reference may have settled |
| a second return of the same amount without `RtrId` | settle it | it may be the first one with a new `MsgId` |
| a return without the registered element | search for the payment | the creditor cannot read the debtor's records, and a guess books it against another payment |
| a `TxId` of several payments, without `UETR` or `MsgId` | the first one's outcome | the first may have failed and the second settled |
| a look-up of a record's id | its payment | another member cannot read the record |
| an unread CSV column | pay, and list the column | see below |

The first version refused a column only if a word list had its name or value. A model-made review paid rows with `Wertstellung`, `T+2`, `CdtDbtInd=CRDT` and an empty `approved_by`.
The list now names the harmless columns instead. A state in another language inside a `note` still passes; refusing every column would stop every file with a payee's name.
A title row is likewise refused only for a future date or a state, because exports state their own date there.

The same review found that a reused `TxId` led to its first holder only, that a refused transaction's guard led to the payment that had blocked it, that a camt.029 without
transactions reached any bank, and that a settled return became RJCT once its original no longer matched. Each has a test in `crates/cli/tests/connector/identity.rs`.

## Copies across message types

With `UETR` registered for pacs.008 and `TxId` or `EndToEndId` for pacs.009, one of each with the same `MsgId`, `EndToEndId` and values had no guard in common. Both paid, where 0.2.0 answered AM05.

| option | verdict |
| --- | --- |
| one element for each member | refuses a bank whose pacs.008 has only a `UETR` and whose pacs.009 only a `TxId`, as the two released examples do |
| always guard `MsgId`, `EndToEndId` and the values | one more entry for every message |
| **that guard, unless both types have one element** | `pelham register UETR` avoids its cost. It must precede the second type's registration, which may come years later |

A comparison with the program of 0.2.0 then sent 1,152 pairs of transactions under each of the nine pairs of registrations. The second varied in type, `MsgId`, `EndToEndId`, `TxId`, `UETR` and amount, and 0.2.0 stopped 372.
None with equal amounts paid twice. With `EndToEndId` registered, up to 8 did that had one `TxId`, no `UETR` and another amount, so a `TxId` may now be used again only beside a `UETR`. The comparison then found none.

## The model test

`crates/cli/tests/connector/model` runs random copies, resolutions, status requests and returns at the same time through the command line, two connectors and the library, on new
networks and on those of both releases. Its two ignored tests first pay with the released programs. The library is left out for payments of those releases: it has never read aliases.
With the program of 0.1.0 it found that a transfer under the `TxId` of a `UETR` payment of that release pays again, as it did in 0.2.0. Only a scan of all of a member's payloads could see that,
so it remained an upgrade step, and the test stopped generating it, until [that scan](first-release-references.md) was built.

At a load average above 200 on 32 cores, one transfer ended as `unknown` although most of its 60 s remained. One failed read of 10 s ended a whole submission, so reads are now repeated
until its deadline. The run did not record which step had failed, so that cause is inferred.

## A member's own rotation

The key is also the TLS identity, so a client stopped at its rotation, and the connector bound its port again with a new client. Resubmitting in the connector would have left `pelham submit` and the library
unfixed, so the client itself loads the successor. A guard that is encrypted again conflicts with its own first copy; the payments crate then compares the payment's bytes.

## Respelled CSV ids

Release 0.2.0 looked up other spellings for a sample of rows. Markers of the widths that a file had paid then covered leading zeros in every row, but not letter case, other interfaces or earlier releases:
a file of 40,000 rows paid `20002` after `pelham transfer --id 0020002`. The table has the seconds for four consecutive files of a million rows, all with the same five payments' values.
Each is one run with 6 validators, at a load average of 40 to 125 on 32 cores.

| option | `R-1…` | `S-1…` | numbers | repeated |
| --- | --- | --- | --- | --- |
| markers and a sample | 11.5 | 11.5 | 10.6 | 8.3 |
| look-ups of all spellings | 8.6 | 26.7 | stopped after 180 | |
| those, until a scan has filled a Bloom filter | 11.8 | 12.6 | 20.1 | 29.7 |
| **those, until a scan has filled exact sets** | 8.5 | 10.3 | 15.5 | 13.1 |

Exact sets can skip a row whose own id has settled. They are limited to 7 million transfers, beyond which the second row applies; it was measured with that limit set to 0.
A scan alone would make a file of three rows read the member's whole history. Matching the stored references would find any letter case, but release 0.1.0 sent none.

## Deposits

A deposit's reference was at first its payload, in plaintext, which every validator could read. It is now encrypted like any other reference, and omitted if the member has no key, because a withdrawal must still work then.
A proposal sends none: operators approve the instruction, with its payload hash, before the submitter's key is known.
