# A moved bank's own `ClrSysRef` withheld its two-phase payloads

**Found by** a model tester of [the tombstones](directory-tombstones.md), whose change caused it.

**Steps.** Give `SAVEZZ00` a past entry at member 2, and a current one at member 0. Member 0 sends a two-phase pacs.008 of that bank with the `PmtId/ClrSysRef` `20270110-17`.

The creditor's stream has `contradicts_entry` instead of the payload, so the payment ends unpaid. With 0.7.0, or without the past entry, the payload arrives. A reference of any other form than `NUMBER-NUMBER`, or with a leading zero, is not affected.

**Cause.** An answer that repeats such a reference selects the entry at that location. Another member of the bank could so obtain the ACSC of a settled payment with the same id, and the payload's check cannot tell that member from the current one.

**Fix.** The payload is delivered, and the selection handles the reference. A stated location now also matches each reservation of the bank's other members that has the stated id, and that location as its own `ClrSysRef`. With two matches the answer or pacs.028 gets PDNG, as it does without a location.
This also covers a case that the payload's check missed: the bank's own member states the location of a payment that another member has forwarded.

| other option | why not |
| --- | --- |
| accept a location above the payment's height | the ledger reaches that height later, and a status request has no deadline |
| withhold the payload only if that location holds a matching payment | a dishonest debtor could make each delivery read an archived block, and a future location still needs the rule above |

**Cost.** A dishonest member can now make an answer by location pending, as it could any other: a former member of the sender, or any member if the answer names only `DbtrAgt`. It must reserve its own money for that creditor, under its own name.
No member can block an answer whose `InstdAgt` is the paying member itself, or one in JSON, and the PDNG says so. An answer by location and `DbtrAgt` takes the search among all members.

**Tests.** `a_moved_senders_own_clearing_reference_is_delivered_and_answered` and `a_repeated_clearing_reference_selects_no_payment_of_another_member`.
