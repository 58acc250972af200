# An audit during a start called an intact ledger invalid

**Found by** a model tester, twice in about 3,000 audits beside restarts, and with the reproduction script `audit_fails_interrupted_start`.

**Cause.** A start truncated the records, the summaries and the certificates in turn. In between, the audit expected the heights of the longest file, and its second view saw the same state.

**Fix.** The start first empties the certificate slots above its checkpoint, and then truncates the summaries before the other two. The audit's last height is that of the last summary or real certificate.

**Test.** `a_start_that_is_killed_at_any_operation_is_no_failure`. It was not run without the fix; the script passes now.

**Cost.** After a crash, one small write for each height above the checkpoint.
