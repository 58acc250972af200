# Two returns whose `RtrId` differed in letter case were one

**Found** by a model tester, with the reproduction script `return_ids_differ_in_case`.

**Cause.** The comparison ignored case, which is safe against a system that changes it, but wrong for a counter in base 62.

**Fix.** Such ids are the same return only if the amounts are equal.

**Test.** `return_ids_that_differ_in_letter_case_are_one_only_with_one_amount` failed before the fix.
