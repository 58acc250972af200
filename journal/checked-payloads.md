# Comparing a payload with its entry

**Problem.** The debtor writes both, and validators cannot read the payload. A dishonest debtor could pay 0.01 with a pacs.008 for 9,000, or reserve 9,000 with the `UETR` of a small reservation that was already accepted.
The creditor's pacs.002 then got that payment's ACSC. A review under faults found the second case; the manual only warned.

## Options

| option | result |
| --- | --- |
| compare the payload with the entry's reference hashes | no use: the debtor writes those too, and can omit the keys that make a reference unique |
| look up each reference of each reservation | a read for each payment, and an absent `TxId` can be taken by a later payment |
| withhold every message whose registered element does not give the id | breaks banks that attach a message to a JSON payment with an id of their own |
| **chosen:** amounts always; identity and sender for a payment that is answered; otherwise omit the references | no read, and 1 to 2 us beside the parsing that references needed anyway |

The chosen rule needs its other half: only the registered element or the location selects the payment of an answer. A key no longer does.

## Cases that the first design missed

- An id is unique only for its debtor. A payload could name an honest bank as `InstgAgt`, with that bank's `UETR`, and the creditor would answer that bank's payment.
- A debtor without a registration could register another element between the delivery and the answer. Its two-phase messages are rejected.
- A debtor may register different elements for pacs.008 and pacs.009. An answer to it needs `OrgnlMsgNmId`.
- A message that our parser refuses, such as UTF-16 or one with entities, may be read by the bank's.

**Cost.** An honest two-phase payment whose `DbtrAgt` is another direct member is rejected, because an answer may name its debtor by that element. A stream with payloads and `references=false` now parses them.

## Payloads that other parsers read differently

A model tester then built payloads that passed the check with 125.50, and that `lxml` or `minidom` read as 9000:

| payload | reader | rule now |
| --- | --- | --- |
| `encoding="UTF-7"` with `+AEk-ntrBkSttlmAmt`, or ISO-2022-JP with an escape inside the name | `lxml` obeys the declaration | only listed encodings. UTF-16 stays, because programs declare it for UTF-8 |
| `<!--9000-->125.50`; `ORDER-4<!---->471` | `firstChild` is the comment; `text` is another payment's reference | a value is one node |
| a second `IntrBkSttlmAmt` in `SplmtryData`, before the real one | a search of descendants finds it first | none before the transaction's own, or outside a transaction |

Refusing every further amount was rejected, because an underlying transaction may state one. Submission applies the same rules, or an honest debtor's settled payment would be withheld. So a comment inside a value, which earlier releases accepted, is now FF01.
