# A return that repeats a reservation's own `ClrSysRef` returns an earlier transfer

**Found by** a model tester of [the same mistake in a pacs.028](bug-status-request-selects-an-immediate-payment.md). No recent change caused it. It is open.

**Steps.** A dishonest debtor settles a JSON transfer with a pacs.008 attached. It then reserves that message, with the transfer's location as its own `ClrSysRef`. A pacs.004 that repeats this as `OrgnlClrSysRef` gets ACSC, although the reservation is unpaid. Without the location it gets AG09.

**Cause.** The location selects the transfer, whose message has every stated reference. The [manual](../docs/integration/exceptions.md#naming-the-original) says to omit the debtor's own `ClrSysRef`. The return is paid, and stays within the amount of that settled transfer.

**Why the check of a pacs.028 was not applied.** A return gets a rejection where a request stays pending. That check would refuse an honest return of a transfer that was sent after its reservation had failed. It would also refuse one without `OrgnlMsgNmId`, if the debtor has registered two elements.
A narrower check would have to read the reservation's payload, and compare its `ClrSysRef`. It has not been tried.

**Test.** `known_issue_a_return_that_repeats_a_reservations_own_clearing_reference_selects_an_earlier_transfer`.
