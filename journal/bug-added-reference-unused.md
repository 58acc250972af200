# A repeat's added `TxId` stayed unused

**Found** in a review, and reproduced by a model tester. A copy that added a `TxId` to a settled payment got ACSC, and a later copy with that `TxId` and another `UETR` paid again.

**Cause.** The ledger skips a repeat's whole group, with its new key.

**Fix.** Before it answers, a repeat closes each key whose hash its payment's entry lacks, as a duplicate of that payment. An exact repeat sends nothing more, unless its entry is from before 0.7.0 and has no hashes.
A status request by such a closed `UETR` would have got RJCT for a settled payment, so it now asks for the registered element.

**Test.** `a_repeat_uses_up_the_references_that_it_adds`.
