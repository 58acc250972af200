# A copy could settle under another message's UETR

**Found** by a model tester who read the code, and then reproduced by the test below, and as a race by the script `payment_settles_under_rejected_id`.

**Cause.** If a record named a payment that the ledger had skipped, a copy was paid under that id, even if the copy had another `UETR`. Its creditor could then not name it in a return.

**Fix.** A copy uses the reserved id only if that is one of its own references, and otherwise gets AM05. It also uses up its own id, so that the refusal is final.

**Test.** `a_copy_never_settles_under_the_uetr_of_an_interrupted_transaction` failed before the fix.
