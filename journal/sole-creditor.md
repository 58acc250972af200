# A sole creditor did not get the message's `SplmtryData`

**Found** by a model tester, with the reproduction script `branch_bics_drop_supplementary_data`. One transaction named it by a branch BIC.

**Cause.** The split compared the agents as text, not the members that they name.

**Fix.** It also counts as one creditor if all transactions resolve to one member. The shorter payload of earlier releases is still recognized as the same transaction.

**Test.** `a_sole_creditor_gets_the_supplementary_data_however_it_is_named` failed before the fix.
