# Two pending moves gave two validators one address

**Found by** a model tester, with the reproduction script `pending_move_takes_occupied_address`.

**How it showed.** Both approvals were applied, and the second validator exited with "Address already in use". A move could also take the address of a planned validator.

**Cause.** [The check](unchecked-validator-addresses.md) ran only when a proposal was written, and ignored the plan.

**Fix.** It runs with the other checks before every submission, and a move is also compared with the plan. Two simultaneous moves both pass it, as `concurrent_moves_share_address` showed, so from block version 3 the ledger rejects the second. It compares only equal spellings, and not a simultaneous plan. A further move undoes that.

**Test.** `move_is_refused_if_its_address_has_since_been_taken_or_planned` and `two_moves_to_one_address_cannot_both_be_applied`, which failed before.
