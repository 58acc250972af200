# `approve` signed a proposal that was valid for ten years

**Found by** a model tester, who edited `expires_at_ms` and signed again.

**Cause.** Only the parser of `--valid-hours` had the limit of 720 hours.

**Fix.** `approve` signs nothing that expires more than 720 hours, plus 10 minutes of clock skew, after the later of its clock and the file's certified ledger time. The second covers an offline machine whose clock is slow.

**Test.** `proposal_that_is_valid_for_more_than_720_hours_is_not_signed`. The tester's reproduction script is `approve_accepts_any_expiry`.
