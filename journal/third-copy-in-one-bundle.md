# Two copies both reported a new payment after a third request with their id

**Found** by a model tester, with the reproduction script `third_copy_hides_repeat`: 37 of 40 rounds. Money moved once.

**Cause.** The [check for a repeat in one bundle](repeats-in-one-bundle.md) compared a transfer only with the first of its id. If a guard made the ledger skip that one, both later copies had the marker.

**Fix.** A transfer is compared with every earlier one of its id.

**A second bug** showed in the first draft of the test. A guard's conflict was delivered to every transfer of the bundle with an equal instruction, even to one without that guard, which then executed.
Guards now refer to their transfer by its index. So does `sign_unanswered`, which would otherwise sign the blocked transfer again without its guard.

**Tests.** These failed before the fix: `only_the_first_copy_owns_the_entry_after_a_skipped_transfer_with_its_id`, `a_guard_does_not_block_an_equal_instruction_without_that_guard`
and `a_blocked_transfer_is_not_signed_again_with_an_equal_instruction`.

**Cost.** One small allocation for each id of a bundle with marked transfers.
