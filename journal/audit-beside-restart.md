# The audit called a ledger invalid when its validator restarted

**Found by** a model tester, with the reproduction script `audit_beside_restart`.

**Cause.** A start truncates the history to its checkpoint, and the audit went on to the height that it had seen first.

**Fix.** After a failure above the checkpoint the audit opens the directory again, and continues from the checkpoint. A failure counts once it recurs. After five different ones the exit code is 3.
At first the failures' texts were compared, which name the last height. A model tester showed, with the script `audit_beside_load_hides_verdict`, that a real failure then gave exit code 3 under load. Now only the reason counts.

**Test.** `a_restart_during_an_audit_is_no_failure` and `a_failure_counts_although_the_validator_executes_further_heights` fail without the fix. The script and its control pass.

**Cost.** Real damage in the last heights or in the ID index is read twice.
