# An answer got the status of another payment

**Found by** a model tester, with three scripts. In each, a creditor accepted a reservation by the values of its streamed message and got ACSC, while the reservation expired.

| the dishonest debtor's message | cause | fix |
| --- | --- | --- |
| a UTF-8 `TxId` under `encoding="ISO-8859-1"`, which the creditor's parser reads as an earlier payment's | the check allowed the declaration, and read UTF-8 | a selecting value is ASCII unless the declaration is UTF-8. `encoding_rs` replaces the list of names |
| `inv-1`, with the location of the earlier `INV-1` as `ClrSysRef` | the location selected, and reference hashes ignore letter case | a stated registered element must give the selected entry's id, also in a creditor's pacs.028 |
| another member's proprietary clearing id as `InstgAgt` | the check resolved it by the debtor's country, and the answer by the creditor's | both take an agent for each member that has one of its identifiers |

The same tester found the opposite error. An answer to a message that was attached to a JSON payment stayed PDNG, because its entry has no reference hashes. The answer now reads that payload.

**Not chosen.** Decoding a message as declared would give a message that 0.7.0 paid another id, and pay it again.

**Tests:** `answer_selection.rs` and `payloads.rs` in `crates/payments/tests/payments`.
