# A return that repeats a reservation's own `ClrSysRef` returned an earlier transfer

**Found by** a model tester of [the same mistake in a pacs.028](bug-status-request-selects-an-immediate-payment.md). No recent change caused it.

**Steps.** A dishonest debtor settles a JSON transfer with a pacs.008 attached. It then reserves that message, with the transfer's location as its own `ClrSysRef`. A pacs.004 that repeats this as `OrgnlClrSysRef` gets ACSC, although the reservation is unpaid. Without the location it gets AG09.

**Cause.** The location selects the transfer, whose message has every stated reference. The [manual](../docs/integration/exceptions.md#naming-the-original) says to omit the debtor's own `ClrSysRef`. The return is paid, and stays within the amount of that settled transfer.

**Fix.** If the references select another payment of that debtor, the return reads its payload. If that states the location as its own `ClrSysRef`, the return has two readings, and gets AG09. That also covers a later payment that has settled at once.
The refusal closes the return's id, because a copy may have passed the check before that payment was certified.

The check of a pacs.028 was not applied, because a return gets a rejection where a request stays pending. It would refuse an honest return of a transfer that was sent after its reservation had failed, and one without `OrgnlMsgNmId` if the debtor has registered two elements.

**Cost.** Only a return whose references do not give the located payment's id takes more reads. A dishonest debtor can make a return by both fail once, and the location alone then selects the transfer.

**Test.** `a_return_that_repeats_a_payments_own_clearing_reference_selects_no_earlier_transfer`.
