# A camt.056 was rejected after a move, although it cancelled its payment

**Found by** a model tester of [the fix for returns](bug-rejected-return-settles-after-a-move.md). It is older than that fix and the tombstones.

**Steps.** Member 1 settles for `SAVEZZ00`, and member 0 has a queued payment to that bank.

1. Member 0 sends a camt.056 to `SAVEZZ00`, which cancels the payment. Or its connector is paused after it has routed the message.
2. The operators move that bank to member 2.
3. Member 0 resends the message. It is rejected as a whole with AGNT, which promises that it has cancelled nothing.

The paused copy then cancels the payment. After a removal the reason is CNOR. Without step 2 each copy gets DS02.

**Cause.** A notice's payments were selected only for the bank's current member. A camt.056 that cancels all its payments is not delivered, so no entry identifies its repeat.

**Fix.** If the current member is not the payments' other party, a camt.056 or camt.029 goes to the one former member of its `Assgne` that is. So each copy has the same payments and the same id.

| option | why not |
| --- | --- |
| close the id, as for a return | a cancellation is an entry of its own, which that close does not stop |
| answer PDNG | it would never become final |

**Cost.** A notice to a removed bank whose former member is no party gets AGNT or AG09 instead of CNOR. A former member that reuses a payment's references gets a camt.029 that matches only its own payment.

**The other cases**, which that tester found too:

| case | fix |
| --- | --- |
| a repeat got AG01 once its `Assgnr` had left the signing member | a notice about payments may name a former participant as its sender. Only the payment's own member can cancel it |
| a repeat got AGNT once its `Assgne`, a branch, had got an entry | the head office counts as a former member |
| a notice that names no payment reached both members, if a copy was in flight during the move | its id follows from the receiving bank's identifier instead of the member, for an indirect participant or a branch. The ids of 0.7.0 are still looked up |
| such a notice got CNOR or AG01, and its copy was delivered | a refusal that an earlier directory accepts closes the id, as for a payment |

The first attempt at the third case kept the ids, and closed those of the former members before each delivery. It was dropped before any test: each notice to a bank that has ever moved took two commits,
and a message that goes to several banks under one `MsgId` could no longer reach the former member itself.

**Cost.** One look-up for a notice to a branch. One `MsgId` to a member and to its participant, or to two identifiers of one participant, is now two notices.

**Tests.** `a_resent_cancellation_request_reports_its_cancellation_after_its_receiver_has_moved`, its two variants for the sender and a branch, `a_notice_in_flight_and_its_repeat_reach_the_payments_other_party_once_after_a_move`,
`another_notice_in_flight_is_delivered_neither_after_its_rejection_nor_after_its_repeat` and `a_notice_of_an_earlier_release_to_a_branch_or_a_participant_is_not_delivered_again`.
