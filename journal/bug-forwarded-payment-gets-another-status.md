# A forwarded reservation got another bank's status

**Found by** a model tester of [the fix for withheld payloads](bug-honest-payloads-withheld.md), which caused it. A dishonest member reserved a payment with the references of another member's settled one,
and named that member's indirect participant. The creditor got ACSC, while the reservation expired.

| the creditor's message | cause | fix |
| --- | --- | --- |
| a pacs.028 | only answers searched all members | it shares that search |
| a pacs.002 without `OrgnlMsgNmId`, or with a decoy `UETR` | a payment counted only if its own search succeeded, and its debtor can make that fail | a forwarded reservation with a stated id counts, whatever its other values |
| a pacs.002 that repeats the message's `ClrSysRef` | a location replaces the search | a reservation with that `ClrSysRef` [counts as a match](bug-own-clearing-reference-after-a-move.md) |

**The search is slow.** With 120 accounts, on a machine with a load average of over 100, it answered about 22 payments a second: 2,487 of 3,000 instant payments expired. With the member in `InstdAgt`, all took 0.6 s.
Every answer to an indirect participant made that search. So that part is undone: a reservation whose sender the directory has only for other members is withheld again, and an answer to a sender searches only the members of its periods.

Two bugs stayed open, and were fixed later: [the search's cost](bug-answer-searches-each-member.md) for a message that names only `OrgnlTxRef/DbtrAgt`, and [the payload after an undated move](directory-tombstones.md).

**Tests:** `answer_selection.rs` and `payloads.rs` in `crates/payments/tests/payments`.
