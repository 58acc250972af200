# Returns of releases before 0.7.0 could pay again

**Found** in a review. A model tester reproduced three cases on a network that 0.6.0 had run.

| case | cause | fix |
| --- | --- | --- |
| a copy that names another original paid until `pelham migrate` had run | that pass had no marker, so nothing waited for it | it has one. A return that finds no old one waits for it, and runs the pass itself |
| the same after the migration, if the key was lost | the `RtrId` is only in the payload | the pass closes an id of the public values. A return of an old payment with those values gets AG01, and uses no id |
| a return that was resolved before its original arrived settled | those releases wrote nothing | a return whose `CreDtTm` precedes its old original gets DT01 |

The second refusal is no AM05 with `ORIGINAL-ACSC`, because the unreadable entry may be any payment with a text id, and the bank would book a return that it never made.
Both refusals apply only to an original from before 0.7.0. Otherwise one lost key would block an amount between two banks for ever.

**Cost.** On such a network, returns are PDNG until the pass has read the member's old history, which needs the archive. Other requests do not wait.

**No fix is possible** for these, because the ledger holds nothing that tells them from a new payment:

- An altered copy of a credit transfer of 0.1.0 or 0.2.0 whose key is lost, or of anything in lost heights. Refusing its values would refuse each later payment of that amount to that bank.
  Test: `known_issue_an_altered_copy_of_an_unreadable_old_payment_pays_again`.
- A credit transfer that those releases refused without writing anything. Refusing each `CreDtTm` before the upgrade would also refuse the payments in flight at the restart, which must be sent again.

**Tests.** `an_old_return_is_not_paid_again_under_another_original` on released data, and `a_return_that_precedes_its_old_original_needs_a_new_creation_time`.
