# A copy lost its true answer after the upgrade

**Found** by a model tester that reviewed [the refusal of ambiguous copies](ambiguous-content-copy.md). A copy that had ACSC, AM04 or `ORIGINAL-RJCT-*` from 0.4.0 got AM05 without an outcome.

**Cause.** `is_ambiguous_copy` ignored that the copy's own id already has a record that leads to the entry.

**Fix.** Such a copy keeps its answer, unless an earlier equal transaction of the original's message contradicts it: one of the two has settled, and the other has not.
The tester's random test then showed the same change for a copy whose id is closed, and so has no record. That copy now loses a rejection only if a marker or a content id shows another transaction (`a_copy_with_a_closed_id_gets_the_rejection_only_of_a_sole_original`).

**Test.** `a_copy_keeps_the_answer_of_0_4_unless_an_equal_transaction_contradicts_it` failed before the fix.

**Cost.** A repeated copy follows its own record, and those of the equal transactions: all of them for a rejection, and up to four for ACSC.

**Limit.** Releases before 0.5.0 left no trace under the content id of a second original in a separate message. If they answered a copy with the first one's outcome, the entries are those of a sole original, so that answer remains, true or not. See `known_issue_a_copy_keeps_a_rejection_of_0_4_although_a_separate_message_has_settled`.
A copy loses its `ORIGINAL-RJCT-*` if an invalid transaction of the other type with its `UETR` was resolved first: `known_issue_copies_of_payments_of_the_program_0_4_lose_a_rejection_if_their_uetr_was_resolved`.
A model tester's script `closed_id_states_false_rejection` showed that a copy whose id is closed after the upgrade also gets the first original's rejection: `known_issue_copies_of_payments_of_the_program_0_4_get_a_rejection_if_their_id_is_closed`. A closed id does not show which release closed it. Removing the exemption would again take the true `ORIGINAL-RJCT-*` from copies that 0.4.0 and 0.5.0 have answered, so it stays.
