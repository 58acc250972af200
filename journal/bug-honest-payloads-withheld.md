# Honest payloads were withheld, and their reservations rejected

**Found by** two model testers. A creditor got `contradicts_entry` for:

- messages and XML invoices that 0.7.0 had delivered, such as one with a comment after its amount;
- a payment that one member forwarded for another;
- an indirect participant's payments around a dated move, after an undated one, and after it became a member.

**Cause.** The creditor applied every rule for a new message, under its current directory, whatever had become of the payment.

**Fix.** The creditor checks only what it can act on, and no directory entry can refuse a payload.

- Amounts must have one reading. A repeated equal value and a comment without digits are harmless.
- The id's element and the sender matter only until the payment has settled. After that the creditor has the money, whichever payment an answer selects.
- A sender is wrong only if it is another member. The protection for indirect participants and `DbtrAgt` has moved to the answer: one that names its debtor only so looks the id up for every member, and counts if exactly one payment that names this bank matches.

**Cost.** Such an answer makes one look-up for each member, unless it states the location.

| option that failed | why |
| --- | --- |
| a weaker check below the activation of rule version 5 | no entry, header or configuration has that height, and a network would be unprotected until then |
| the configuration at the entry's height | validators serve only the newest |
| one look-up of the named member's id when the payload is checked | a second dishonest bank can use that id afterwards |
| skipping the sender if the configuration is newer than the entry | any member can change the configuration, by rotating its key |

**Still open.** A two-phase payment that has not settled loses its payload if its only sender becomes a member and has no directory entry or [tombstone](directory-tombstones.md) of the debtor. An answer to that sender would now reach the new member, and could get the status of its payment. `/v1/iso20022` refuses such a sender, so only an attached message can have it.
That payment is refused, and nothing confirmed is lost: the creditor's connector rejects it, the funds return, and the debtor can send it again with an `InstgAgt`. If it settles, its payload is delivered. Delivering it earlier needs one of these, beside the four options above:

| option | why not |
| --- | --- |
| deliver it if it is older than the member's first key | an answer to that member must then search all members, for ever, because a status request has no deadline. That is 120 index look-ups at each asked validator for every answer to a member that joined after the genesis. A renamed member and a new directory entry have no such height |
| deliver every payload, and let each answer search all members | any member could then name another as its sender, and so block every answer to it (I10) |
| withhold an unlisted sender from the start | it rejects honest payments that 0.7.0 delivered, which is this bug |

A payload of 0.7.0 in which a parser can really read another amount stays withheld: nothing tells it from an attack.

**Tests:** `payloads.rs` and `answer_selection.rs` in `crates/payments/tests/payments`.
