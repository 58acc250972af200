# A statement's timeout exited as a usage error

**Found by** a model tester, with the reproduction script `statement_timeout_exit_code`. With too few validators to rebuild payloads, `pelham statement` exited with 2.

**Cause.** The mapping of errors to exit codes had no case for a failed read of references.

**Fix.** A timeout or an invalid answer there exits with 3.

**Test.** `one_validator_serves_its_reads_and_receipts_and_other_reads_are_unknown`. **Cost.** None.
