# A creditor's `resolve` called a settled payment `expired`

**Found** by a model tester, without a script.

**Cause.** `resolve` closes the id among the caller's own, where the UETR of an incoming payment is unused.

**Fix.** For an unused version 4 UUID, it first looks the id up at every other member, and refuses if one has it as a payment to the caller or as a record. Other ids are unique only for their debtor, so an incoming one says nothing.

**Test.** `a_creditor_cannot_resolve_the_uetr_of_an_incoming_payment` failed before the fix.

**Cost.** One look-up for each member, which `--transfer-id` omits.
