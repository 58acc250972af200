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

**What stays open.** A repeat gets AG01 once its `Assgnr` has left the signing member, and CNOR or AGNT after an undated change under rule version 4. While a copy is in flight, a notice that names no payment can get CNOR, or reach both members.

**Tests.** `a_resent_cancellation_request_reports_its_cancellation_after_its_receiver_has_moved`, `a_notice_in_flight_and_its_repeat_reach_the_payments_other_party_once_after_a_move`, and the two `known_issue` tests of `final_rejections.rs`.
