# A time reset kept a window limit used up

**Found by** two model testers.

**Symptom.** A limit that was used while ledger time was a day ahead still refused payments long after `pelham time reset`.

**Cause.** Flows age from the slot of the last one, which was in the future. Only a posting moved that slot, and the limit refused the postings.

**Fix.** From rule version 5, the block that lowers ledger time moves each such slot, and so does the version's first block, for earlier resets.
Moving the slot alone would revive flows that had aged out. Keeping the exact ages could shorten the window, because the new slot may be about to end. So the flows age up to one slot before the discarded time.

**Test.** `flow_ages_after_a_time_reset` in `crates/ledger/tests`.
