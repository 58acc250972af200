# A moved bank's own `ClrSysRef` withholds its two-phase payloads

**Found by** a model tester of [the tombstones](directory-tombstones.md), whose change caused it. It is open.

**Steps.** Give `SAVEZZ00` a past entry at member 2, and a current one at member 0. Member 0 sends a two-phase pacs.008 of that bank with the `PmtId/ClrSysRef` `20270110-17`.

The creditor's stream has `contradicts_entry` instead of the payload, so the payment ends unpaid. With 0.7.0, or without the past entry, the payload arrives. A reference of any other form than `NUMBER-NUMBER`, or with a leading zero, is not affected.

**Cause.** An answer that repeats such a reference selects the entry at that location. Another member of the bank could so obtain the ACSC of a settled payment with the same id, and the payload's check cannot tell that member from the current one.

**Why it stays.** The earlier behavior gave a false ACSC, and this one only a rejection.

| option | why not |
| --- | --- |
| accept a location above the payment's height | the ledger reaches that height later, and a status request has no deadline |
| deliver it, and refuse an answer whose location another member's payload states | a former member could then block the answer by location, which is the only one that it cannot block |

**Test.** `known_issue_a_moved_senders_own_clearing_reference_withholds_its_unpaid_payload`.
