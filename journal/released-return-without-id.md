# A return of 0.4.0 without a `RtrId` paid again

**Found** by a model tester, with the script `released_return_without_id_pays_twice`. Release 0.4.0 settled it against the wrong payment, by a shared `EndToEndId`. A copy with a new `MsgId` and `OrgnlTxId` paid again.

**Cause.** The [search under the original's other references](shared-reference-selects-other-payment.md) lacked the rule that two returns of one amount both need a `RtrId`.

**Fix.** It applies that rule, and gives AM05 without an outcome, because the two may be distinct.

**Test.** `returned_payments_of_the_program_0_4_without_a_return_id_do_not_pay_again` failed before the fix.

**Cost.** A distinct return of that amount against the other payment gets AM05 too, and needs a pacs.009.
