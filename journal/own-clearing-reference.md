# A debtor's own `ClrSysRef` was taken for a location

**Found** by a model tester who read the code, and reproduced with the script `own_clearing_reference_blocks_return`. A return that quoted 20270108-17 got AG09.

**Cause.** Any value of the form `HEIGHT-POSITION` selected the entry, and no other reference was tried.

**Fix.** The payment that the references select also matches if that value is its own `PmtId/ClrSysRef`.

**Test.** `a_debtors_own_clearing_reference_may_look_like_a_location` failed before the fix.
