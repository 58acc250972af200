# Two pending moves gave two validators one address

**Found by** a model tester, with the reproduction script `pending_move_takes_occupied_address`.

**How it showed.** Both approvals were applied, and the second validator exited with "Address already in use". A move could also take the address of a planned validator.

**Cause.** [The check](unchecked-validator-addresses.md) ran only when a proposal was written, and ignored the plan.

**Fix.** It runs with the other checks before every submission, and a move is also compared with the plan. Two approvals within the same second can still both pass. A further move undoes that.

**Test.** `move_is_refused_if_its_address_has_since_been_taken_or_planned`, which failed before.
