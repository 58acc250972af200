# An advice with `LclInstrm/Cd` paid

**Found** by a model tester, with the reproduction script `advice_with_code_pays`.

**Cause and fix.** Only `LclInstrm/Prtry` was compared with ADV. `LclInstrm/Cd` now is too.

**Test.** `only_a_settlement_instruction_pays` has the case, and failed before the fix.
