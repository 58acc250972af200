# A move deleted an approved plan

**Found by** a model tester, as a lead.

**How it showed.** The operators approved a committee change, and moved a validator before its activation. `committee activate` then said that nothing was planned. Neither the move's display nor its result had named the plan.

**Cause.** A plan is a whole validator set with addresses, so its activation would have undone the move. The ledger avoided that by deleting it.

**Fix.** In blocks of [version 3](block-version-3.md) the move applies to the plan too, if that has the validator's old addresses at its index, as after a key rotation. A successor's own addresses stay.
Confirmations sign the plan, so the changed one takes the height of the move, and validators erase its shares as those of a replaced plan. An activation that was prepared before the move is refused, and `activate` prepares another.

**Tests.** `applied_plan_survives_a_move_and_has_the_new_addresses` fails with the earlier program. `move_keeps_the_plan_except_in_the_history_of_earlier_releases` covers the old rule.
