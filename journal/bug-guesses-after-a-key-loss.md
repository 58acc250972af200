# Answers guessed at a payload whose key is lost

**Found** by the payment model, whose checker then exempted them, and in a review. A model tester reproduced the first.

| what happened | cause | fix |
| --- | --- | --- |
| an old return was itself returned by its location | only its payload says that it is a return | an unreadable old entry whose id follows from a text is returned only by a message that states that text |
| any references matched an old payment | `check_booking` skipped the comparison | only the reference that gives its id, or its location, may be stated |
| any `OrgnlMsgNmId`, `OrgnlInstrId` and date matched | an absent value counted as equal | they need a `MsgId` or a location, which names the message |
| a rejected transaction became the duplicate of an old payment with its values | an unverified comparison counted as a match | PDNG with that payment's outcome |
| a paid old return got AM05 | the same | the same |
| after a move in the directory, a paid message got AM05 | another creditor was a conflict unless the payload showed the same agents | PDNG with its payment's outcome, if the amount and the references match |

The checker has lost its exemptions for changed answers, for the rejection of a paid return, for the return of a return and for an old payment's references.
It still accepts a wrong type beside the right `MsgId` or location. Refusing that would refuse nearly every return after a key loss, although the message and each hashed reference are the payment's.

**Cost.** After a key loss, a return or a status request for a payment from before 0.7.0 must omit its other references.

**Tests.** `an_old_return_is_not_returned_after_a_key_loss`, `what_only_an_unreadable_payload_has_selects_no_payment`, `a_retry_after_a_key_loss_and_a_directory_change_is_not_rejected`, and the payment model.
