# The queue skipped `acceptance` and suspensions

**Found by** three model testers and a review.

**Symptom.** A payment that was queued before its creditor set `acceptance` settled without an answer. One behind a payment that a limit held back survived its creditor's suspension, and settled after it.

**Cause.** Each kind of payment listed its own checks, and the reference model copied the lists. An offsetting run looked for suspended parties only up to the first payment that was held back.

**Fix.** `rules/checks.rs` has one table of check, kind and phase, in which each cell is explicit. From rule version 5 the queue has the acceptance check, and a run examines its whole share of each queue.
That alone would still miss a payment beyond the run's 65,536, or a suspension within its pause. So a suspension records its position, [like a revocation](bug-revoked-key-open-payments.md).
`acceptance` does not, because any member could then restart the scan in each block.

**Tests.** `checks.rs` in `crates/ledger/tests` executes every cell under both versions. `short_suspension_ends_a_payment_behind_the_longest_queue` covers the rest.
