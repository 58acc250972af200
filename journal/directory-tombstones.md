# A removed directory entry leaves a tombstone

**The problem.** `directory change --remove` left no trace, and validators serve only the newest configuration. Model testers found four wrong results with that one cause:

| result | what the tombstone gives |
| --- | --- |
| [a resent message got CNOR, and its earlier copy settled](bug-rejected-by-directory-then-settled.md) | the refusal closes its id if one or two removed entries would accept the message |
| [an open payment lost its payload](bug-forwarded-payment-gets-another-status.md) after its sender had moved or become a member | that sender still stands for its former member, in the payload's check and in the answer's search |
| [a notice was delivered again](bug-notice-after-an-undated-move.md) to a bank that had become a member | its id is looked up for each member |
| [a changed link got the earlier result](bug-changed-link-gets-the-earlier-result.md), because any member counted as a former creditor | only the bank's own former members count |

**The rule.** From rule version 5 on, a removed entry stays as its identifier and member with an empty period. That needs no new format. `find_entry` and `iter_periods` never return one, and `iter_history` does.

| option | why not |
| --- | --- |
| a history in each process, as before | a command or a restarted connector has none. It remains for rule version 4 |
| end the entry yesterday | an undated move overlaps that period, and an entry of today has no yesterday |
| close the id whenever a named bank has a tombstone | each misspelled BIC of a moved bank's customers would use up its `UETR` |
| let returns follow tombstones | a mistaken entry would let a return select another member's payment with the same references. A return after an undated move still needs `InstdAgt` |

**A hole that the tombstones would have widened**, found in a review of this change. A former member may name the bank as its sender. It could reserve a payment with a settled one's id, and make the search of its own payments fail, so that the answer or a pacs.028 got the other payment's ACSC. That already worked after a dated move.
Such a reservation now counts as a match like a forwarded one, [also if the answer repeats its `ClrSysRef`](bug-own-clearing-reference-after-a-move.md). Test: `a_former_member_of_the_sender_gets_no_status_of_the_current_members_payment`.

**Cost.** About 30 bytes for each identifier and former member, up to 16,384 of them. A message to a removed bank needs a new id after its CNOR. A former member can still name that bank as its sender, as after a dated move; an answer that matches payments of both members gets PDNG.

**Tests.** `a_copy_in_flight_never_settles_after_its_directory_entry_is_removed`, `a_removed_entry_that_cannot_have_accepted_a_message_leaves_its_id_unused`, `an_unpaid_payment_keeps_its_payload_after_its_sender_has_left_its_member`, `a_notice_is_not_delivered_again_once_its_receiver_is_a_member` and `directory_has_one_member_for_each_identifier_and_date`.

**Rule version 4** cannot leave a tombstone, because its results must stay those of 0.7.0. So `directory change` refuses a removal that would leave no trace, as `cutover set` refuses a first cut-over. An entry can still end yesterday, and another member can take over today.
Test: `a_removal_without_a_trace_needs_rule_version_5`. A bank that the directory lacks therefore no longer counts as a former participant of every member, which gave a changed link the earlier one's outcome.

**No fix exists for a removal that 0.7.0 has made.** The configuration after it equals that of a network which never had the entry, and there the same request must get the other answer: a misspelled BIC must leave its id unused, and a payload that names another member's participant must be withheld.
Only the operators' old operation tells the two apart. No index leads from an identifier to it, so each refusal would have to scan the ledger's history. Copies in flight end with the upgrade, so only the cases of a notice, an open payment and a link's retry outlast it.
The operators can restore the trace by adding the entry with its past dates. [`version_4_directory.rs`](../crates/payments/tests/payments/version_4_directory.rs) shows each case.
