# AM05 for a reference of 0.3.0 to 0.6.0 named no payment

**Found** in a review, and reproduced by a model tester. A new attempt with the `TxId` of a payment that 0.6.0 had rejected got AM05 without an outcome, so the bank could not tell whether it had paid.

**Cause.** Those releases used up a `TxId` with a record, whatever the payment's outcome, and 0.7.0 did not read records.

**Fix.** A record's payload has its payment's id, so the AM05 states that outcome. I first meant to follow only the `TxId`'s own record. But those releases let a later payment reuse a `TxId`,
and a copy of that settled one would have got `ORIGINAL-RJCT`. So the record of the `TxId` with the copy's values is read first.

The `TxId` stays used: the first entry of an id is final. The other changed answers to old requests move no money, and state `ORIGINAL-ACSC`.

**Test.** `a_duplicate_of_an_old_record_names_its_payment`.
