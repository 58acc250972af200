# A copy of a message of 0.2.0 pays again if another payment has its `TxId` as transfer id

**Found** by a model, in a control run for [an unreadable alias](unreadable-alias.md): the second payment needs no key loss. Release 0.5.0 has the bug.

**How it shows.** Release 0.2.0 paid a transaction with a `UETR` and a `TxId`. The bank registers `EndToEndId`, and does not run `pelham migrate`. Another payment with the same values has that `TxId` as its `EndToEndId`. A copy of the first transaction without its `UETR` then pays again.
It does not after `pelham migrate`, without the other payment, or with the `UETR`.

**Cause.** `find_earlier_id` takes any settled entry with the claim's values under the id of its `TxId` for the same payment, as sent by a CSV file, JSON or 0.1.0. That id is the copy's own claim id, so the function returns no earlier id, although the alias leads to one. The search then finds that the entry is another transaction, and treats the `TxId` as reused.

**Fix.** If that entry follows both the alias and the claim's own settlement, it cannot be the payment that 0.2.0 deferred to, so the copy gets the claim's id. Heights are public, so this needs no payload of the other payment.
An unreadable alias does not tell the claim's id, and that case stays open.

**Test.** `a_readable_alias_stops_a_copy_also_if_an_equal_payment_has_its_transaction_id`, which failed before.

**Cost.** If the copy, or the library, has already paid a second time, the copy's ACSC now has the location of the first payment. A model tester confirmed that, and saw an AB03 of 0.5.0 become that ACSC. The fix stays, because the double payment was worse.
