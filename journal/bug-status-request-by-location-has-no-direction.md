# A pacs.028 by location got another payment's ACSC

**Found by** a model tester of [the delivery of a payload with its own `ClrSysRef`](bug-own-clearing-reference-after-a-move.md).

**Steps.** A dishonest debtor reserves a payment with the `UETR` of a settled one, and with that one's location as its own `ClrSysRef`. The creditor repeats both in a pacs.028, and gets ACSC while the reservation is unpaid.

| the settled payment | the request | caused by that change |
| --- | --- | --- |
| is another member's | has `InstdAgt` or no agent, and no `OrgnlTxRef` | yes, because the payload was withheld before |
| is the creditor's own, to that debtor | names an incoming payment | no |

**Cause.** A location selects an entry of either direction, but the checks took the debtor from the request's agents. Without `OrgnlTxRef` that is the signing member, so no other member was searched. In the second case it is the dishonest debtor, which counted as already matched.
For the same reason, an honest request by location stayed PDNG if the creditor had registered another element than the debtor.

**Fix.** The checks take the debtor from the selected entry. If the request names no other bank, any member's reservation with that id and `ClrSysRef` makes it pending.

**Cost.** A request that selects an incoming payment by location, and names no other bank, takes the search among all members.

**A second effect of that change.** Each request with a location read that whole block, even if its id had already selected the entry: 2.1 MB instead of 0.2 MB for 60 payments beside batches of 1,000. The block is now read only if nothing has matched.

**Tests.** `a_status_request_without_original_agents_selects_no_payment_of_another_member`, `a_status_request_about_a_reservation_selects_no_outgoing_payment`, `a_located_reservation_is_compared_by_its_debtors_element` and `a_status_request_by_id_and_location_reads_no_block`.
