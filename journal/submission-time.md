# Which clock gives a bundle's submission time

Extends `expiry.md`. [A later fix](bug-settled-after-deadline.md) reads the quorum for more bundles, and removes the limit below.

**Problem.** Ledger time trails the clocks, and stands still in a halt, so a payment whose deadline had passed could settle. A bundle now signs its submission time, and expires if that is past its deadline.
But an expired payment uses up its id, so a time that is too late does lasting harm.

| source | verdict |
| --- | --- |
| the local clock | A fast clock expires every payment with a near deadline. |
| the time from which lifetimes count, the latest of all clocks | The same, and one validator can add 30 s. |
| the earlier of the local clock and one validator's | The first validator is the bank's own, and probably shares its time source. |
| a quorum's clocks for each bundle | 77 requests and a round trip for each lone payment. |
| the certified time plus the monotonic time since, and a quorum's clocks only in doubt | Chosen. |

Only the last was built. The certified time is a lower bound, and the submission time matters only if it is past the deadline. So the client reads the (f + 1)th lowest of 2f + k + 1 clocks only for a deadline between that bound and the
latest plausible time. One reading serves for 30 s. The read needs as many validators as a certificate, so it delays nothing that could have settled, and other bundles do not wait for it.

**Wrong guess.** A certified time is no lower bound after a reset of ledger time. A connector that was paused during one kept its header from a year ahead, and its next payment expired ten minutes before its deadline, for good.
Past the local clock, only a reading that is under 1 s old now counts.

**Limit.** If the local clock and the first validator's are both slow by under 30 s, nothing raises the doubt, and only ledger time expires the payment.

**Test.** `a_deadline_has_passed_only_by_the_clocks_of_a_quorum` has a fast and a slow local clock, and a fast and a slow validator.
