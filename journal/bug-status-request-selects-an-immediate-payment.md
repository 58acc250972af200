# A pacs.028 about a reservation got the ACSC of its debtor's earlier transfer

**Found by** a model tester of [the other selections by location](bug-status-request-by-location-has-no-direction.md). No recent change caused it.

**Steps.** A dishonest debtor settles a JSON transfer with a pacs.008 attached. It then reserves that message under its `UETR`, with the transfer's location as its own `ClrSysRef`. A pacs.028 that repeats these references gets ACSC while the reservation is unpaid.

**Cause.** The stated id was compared with a located payment's only if that was a reservation. That suffices for a pacs.002, which is refused for any other payment. A pacs.028 compared only the attached message's references.

**Fix.** The request is pending also if the stated id is that of a reservation. Comparing the id of every located payment was rejected: an honest transfer with an attached message could no longer be named by its location and that message's `UETR`.

**Cost.** One look-up if a stated registered element does not give the located payment's id.

**Test.** `a_status_request_about_a_reservation_selects_no_immediate_payment_of_its_debtor`.
