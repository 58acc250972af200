# Earlier reproductions under 0.7.0

Model testers had written 79 scripts for bugs in identity, messages and clients, which run on real processes. All ran against 0.7.0, in a debug build. 63 passed as written.
This entry names the decision that changed each of the others, so that nobody restores an old rule for its sake.

## Changed by a decision

| case | as written | decision | adapted |
| --- | --- | --- | --- |
| a pacs.009 repeats a pacs.008 by `MsgId`, `EndToEndId` and values, under different registered elements | cannot register | [content identifies nothing](identity-by-entry.md) | **pays twice, by design**: the two share neither id nor key. One element for both types, the default, prevents it |
| a pacs.028 about two returns with one `RtrId`; a distinct payment beside a resolved id; references of a refused transaction; AB03 beside a corrected copy; AM05 that became AB03; a regenerated copy under a registered `EndToEndId` | cannot register another element | a development cluster [registers `UETR`](cut-over.md) | all six pass with `cluster start --unregistered` |
| a new attempt after an expired transaction | resolving an unused id exits with 2 | the same: a registered member states `--transfer-id` | passes with `--unregistered` |
| a settled message is sent again during an outage, or during a cut-off | the new member's first message gets CH21 | a first message registers nothing | both pass with `member add --id-element UETR` |
| distinct payments share a `TxId`, after one with it was resolved | 1 of 3 settles | a `TxId` is a key unless the bank says otherwise | 3 of 3 with `unique_transaction_id = false` |
| the date serial of a reused `TxId` in a CSV file | the second message gets AM05 | the same | with that setting, the file is refused |
| a spreadsheet rewrites CSV ids to unlisted spellings | the original file is refused | the [id rule](csv-rules.md) | with `--intact-ids` for the original, four copies are refused and one gets `conflict` |
| a retry and a resolution after a key loss must be final | both are PDNG with `ORIGINAL-ACSC` | [content that cannot be compared gets no outcome](last-wrong-answers.md) | none; a pacs.028 gets ACSC |
| a stream across a key rotation | the script takes the first event for a transfer | a stream from `latest` starts with an event that states its cursor | passes once it skips that event |

## Not changed by a decision

| case | as written | adapted |
| --- | --- | --- |
| a transaction that repeats a `TxId` of its message, sent again after the other's deadline | its fixed `CreDtTm` has put the deadline in the past | passes with the current date |
| a receipt whose payload cannot be read | its look-up gets 503, because one validator cannot show the newest state. That set-up also failed on 0.6.0 | not adapted |

## Passing by a refusal

These pass as written, but no longer reach the check that they were written for.

| cases | why |
| --- | --- |
| CSV ids that lose zeros or become date serials: in one command, during an outage, and after a transfer or a `TxId` | the id rule stops the file |
| dates and remarks in a CSV note | the undeclared column stops the file. A declared one is never read |
| a copy without the registered element whose ACSC became CH21 | it always gets CH21 |
| resolving an unused id after a long history | it exits with 2, and reads no history |
