# A late leg held its funds, and an overflow held a whole currency

**Found by** a review of the documents; a model tester reproduced the first.

**Symptom.** A linked reservation that arrived after another leg had failed stayed reserved until its own deadline. An offsetting run that would overflow one balance settled nothing in that currency.

**Cause.** The ledger kept nothing of a failed leg. The run had no rule for choosing which payments to drop.

**Fix.** From rule version 5 the ledger remembers failed legs, and refuses a leg whose neighbor has failed. The two must name each other, as open legs do, so an outsider still cannot fail a link.
A refused leg uses none of its debtor's capacity, so the record is bounded, in equal shares for the debtors. A run holds back the payments to an overflowing account, and starts again up to 8 times.
A link of one debtor also takes at most `leg_count` groups, so a second copy no longer fails it.

**What remains.** In a link of four or more legs, a leg that missing legs separate from the failure stays reserved until they arrive, or until its deadline, as if they were only missing.
The ledger has only the link's hash, so it cannot tell that failure from an outsider's forgery. A proof would need all legs' terms in a new kind of instruction.

**Tests.** `links.rs`, and `overflow_holds_back_only_the_payments_to_the_full_account`, in `crates/ledger/tests`.
