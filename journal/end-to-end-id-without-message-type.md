# A registered `EndToEndId` got CH21 without a message type

**Found** by a model tester, with the script `registered_end_to_end_id_gets_ch21`. The debtor had `EndToEndId` for pacs.008 and `UETR` for pacs.009, and its `TxId` equalled its `EndToEndId`. Requests with `OrgnlMsgId`, `OrgnlEndToEndId` and the name MT103 got CH21 or PDNG. Release 0.4.0 accepts them.

**Cause.** [An earlier fix](shared-reference-selects-other-payment.md) took the type only from `OrgnlMsgNmId`, so the id might have followed from the `TxId`.

**Fix.** With `OrgnlMsgId`, the registration for the matched message's own type decides, if the payment is later than the debtor's first registration.

**Test.** `a_registered_end_to_end_id_that_equals_the_transaction_id_needs_no_message_type` failed before the fix.

**Cost.** Up to two reads of registrations.
