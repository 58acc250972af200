# After a move, a copy paid again if its original had followed an equal payment

**Found by** a model tester of [the check of an original's bank](bug-copy-names-a-moved-bank.md), which caused it.

**Steps.** A bank has different elements for pacs.008 and pacs.009. It pays equal pacs.008s to two banks of one member. The second bank moves, and its payment is sent again as a pacs.009. It paid again. Without the first payment, it got AM05.

**Cause.** Equal payments of one type share a type key, which only the first settled one takes. The search compared that holder's bank with the copy's, and so passed it.

**Fix.** The bank of a type key's holder is not compared.

**Cost.** A payment to a moved bank gets AM05 after an equal one of the other type to any bank of its former member, as it would without the move.

**Test.** `a_copy_of_the_other_type_is_a_duplicate_if_its_original_follows_an_equal_payment`.
