# The last guesses on a new network

**Problem.** The known issues still listed answers that were guesses, on a new network with default settings. Each now follows the rule of I12: what cannot be matched exactly is refused.

## A repeat after a key loss

The fingerprint of an entry is a MAC under the key that sent it. Without that key, a retry and another payment with the same id, references and values look alike.

| option | the retry gets | another payment gets | why not |
| --- | --- | --- | --- |
| the entry's outcome with a warning, as before | ACSC | **ACSC, although it was never paid** | a program reads the status, not the warning. An earlier AM05 also changed into ACSC |
| a conflict | **RJCT, although it was paid** | RJCT | a key is lost with its machine, which is when a bank repeats everything. A rejection invites a refund or a new id |
| an unkeyed hash | ACSC | RJCT | every member could confirm a guessed name or IBAN |
| **chosen:** no outcome, and the outcome of the id beside it | PDNG with `ORIGINAL-ACSC` | the same | |

JSON, CSV and the command line call that result `unverified`. It is not `unknown`, which a client retries and which stops a file.
I first built it as a flag on `Conflict`, and then made it a variant, because a caller of the library would have missed the flag as it had missed the earlier one.

**Cost.** Such a message stays PDNG for ever, which earlier releases counted as a bug. A pacs.028 or a look-up ends that, because they ask about the id.
The property test lost its exemption for answers that change after a key loss. In return, its banks book an unverified request by the outcome of its id.

## The others

| guess | rule | cost |
| --- | --- | --- |
| a CSV row with a valid id and creditor was paid, although its amount is the sum of the others | a currency's first or last row that is the sum of two or more others stops the file, until `--no-total-rows` | the file 100, 200, 300 needs the option |
| the clearing id of a member without a BIC matched in any system | it matches without a system, under the network's name, or as `SYSTEM/ID` in the directory | one directory entry for each such member |
| a creditor's pacs.028, `/v1/answers` or `accept` selected by a `TxId`, which a dishonest debtor can repeat without its key | they select another member's payment only by its id or location, as a pacs.002 did | an incoming JSON transfer is named by its transfer id |
| an envelope or `SplmtryData` could have another `UETR` or `TxId`, which a search by local name finds | such an element must have the transaction's value | an envelope with a `TxId` of its own gets FF01 |

For totals I also considered every row that is the sum of those above it. That finds subtotals too, but refuses each file that starts with 1, 2, 3. A subtotal in the middle of a file, with an id of its own and a real creditor, is a complete instruction, and is paid.

## Entries that were no wrong answer

- **The library returns a payload as it is.** It proves that these are the bytes that the debtor sent, and reads no format. Every interface that reads ISO 20022 calls `check_content`.
- **A pacs.028 from before a registration.** An unregistered member of a new network has paid no message. Each reference that selects one of its transfers must map to that transfer's id, so no registration can select another. Only messages of 0.1.0 and 0.2.0 differ.
- **A copy that shares neither id nor key** is by definition another payment. With one registered element and the default settings, a copy that keeps its `UETR` or its `TxId` shares one.

## Streams with many open payments

A stream kept first entries in a map that counted insertions, and ignored removals. So at 30,000/s it forgot an open payment after about two seconds, however few were open, and then needed one look-up for it.
The map now counts what it holds. Entries, of which a creditor can have 200,000, are kept apart from their payloads, so an evicted payload costs a share of one batched read.

Three banks reserved 120,000 payments of 2 KB for one creditor, and all expired after 14 s. The creditor's event stream read them with payloads, on 4 validators and a busy machine. Old and new ran alternately, and I lost the output of a first pair.

| stream | largest delay of an expiry | the connector's CPU time | its peak memory |
| --- | --- | --- | --- |
| before | no data for 60 s; 39,206 of 120,000 after 50 s; no data for 35 s | 17.9 s in the second run | 714 MiB |
| after | 7.8, 6.9 and 5.8 s | 4.8, 4.8 and 4.7 s | 780, 764 and 743 MiB |

## A retry after the directory has changed

The black-box check found that a settled pacs.008 got AM05 once its creditor bank had moved to another member, because the same bytes then led to another creditor.
Comparing the fingerprint without the creditor is not exact: the digest omits `InstdAgt`, so two different banks would match. A conflict with another creditor therefore reads the stored payload, and compares its agents.
In CSV and JSON the payload names the bank, so there the fingerprint suffices. If the key is lost as well, a message still gets AM05 with `ORIGINAL-ACSC`.
