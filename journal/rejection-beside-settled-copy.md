# A resolution stated a rejection beside a settled copy

**Found** by a model tester that reviewed [the resolution beside a corrected copy](resolution-beside-corrected-copy.md). An attempt under the transaction's id had AM04, and a copy with its `UETR` had settled under another id. Resolving the transaction, whose currency was unknown, gave `ORIGINAL-RJCT-AM04`, which invites a second payment.

**Cause.** `close_unsent` reported the holder of the id without reading the holders of the other references.

**Fix.** If the id is rejected or closed and another instruction has one of the references, the resolver follows those. If one may have settled, the answer is AM05 with that warning. Otherwise it is the refusal that 0.4.0 gave.

**Test.** `a_resolution_states_the_rejection_of_its_id_only_if_no_copy_may_have_settled` failed before the fix.

**Cost.** A few look-ups for such a resolution.
