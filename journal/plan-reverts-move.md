# A pending key rotation undid a move

**Found by** a model tester.

**How it showed.** A validator moved while the plan for its key rotation waited for approval. The new epoch listed its abandoned address, and it was cut off.

**Cause.** A plan holds the whole record of a changed validator, with the addresses of the time of the proposal. A move changes an applied plan, but knows nothing of a proposal.

**Fix.** `approve` refuses a plan that has a validator's addresses of the proposal's configuration, if the ledger now has others. It is a check of the command, because the ledger's operation has no precondition,
so a move that is certified within the same second can still be undone. That validator then does not answer the resharing, and the activation names it.

**Test.** `pending_key_rotation_does_not_undo_a_move`. The tester's reproduction script is `key_rotation_plan_reverts_move`.
