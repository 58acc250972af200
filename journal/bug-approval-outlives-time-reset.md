# An approval outlived a time reset

**Found by** a test of the reset, and listed as a known limit.

**Symptom.** Funding that was approved for one hour while ledger time was a day ahead stayed valid for 25 hours after the reset. `pelham approve` refused it, but the ledger did not.
By the code, the connector accepted it too in the last of those hours.

**Cause.** An approval signed an expiry time, and nothing about the time from which that counted.

**Fix.** From rule version 5 the configuration has the height of the last reset, and the operators' and administrators' approvals sign it. Bundles and proposal files keep their formats, and before the first reset so do the signed messages.
A bound on the expiry time would not do: if ledger time was ahead by less than the longest validity, old and new expiry times overlap.

**What remains.** A proposal that is made in the few rounds between a reset and the decrease of ledger time signs the new height with the old time. Only `approve` refuses that one.

**Test.** `approval_from_before_a_time_reset_has_no_authority` in `crates/ledger/tests`.
