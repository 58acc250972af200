# A resumed audit missed the copies of a pass

**Found by** a model tester, with the reproduction script `resumed_audit_differs_after_pass`. Its counts differed from a full audit's, and it never verified the copies.

**Cause.** It compared only the record at its saved height, and a pass replaces earlier ones.

**Fix.** The state file has the end of the log of copies. If that has moved, the audit starts from the genesis.

**Test.** `an_audit_does_not_resume_after_a_pass_has_replaced_audited_heights`. Only the script was run without the fix.

**Cost.** One full audit after each pass that copies a height.
