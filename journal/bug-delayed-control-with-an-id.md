# A delayed `pelham control --id` undid a later request

**Found by** a model tester of [the fix for paused connectors](bug-paused-connectors-reorder-controls.md). 0.7.0 orders no controls at all.

**How it showed.** `pelham control sign-off --off --id A` was paused just before its submission. The bank signed off through a connector and got 200. The command resumed and signed it on, in 8 of 30 trials. With the fix it did in none of 30.

**Cause.** The entry under `--id` was in no sequence, so no later request could stop it.

**Fix.** The command first *announces* its id: the next position of the control's sequence gets a close whose `related_id` is that id. It then submits the change.
Each request that reads an announcement closes the announced id, unless that has an entry. So the change precedes that request, or never applies.
It expires at most a minute after the announcement's period, and requests read a period for that long after its end. This replaces the check before the command's entry, and the second entry after it. No ledger rule changes.

| rejected option | why |
| --- | --- |
| the position in the sequence as a key of the change | a control's group has no keys, so validators of 0.7.0 would find the bundle malformed |
| a time for each control in the account's state | it changes the state's encoding, snapshots and proofs, and protects no network before the activation |
| a marker as the announcement | it has no priority, so the command would wait behind a rate limit |

**Cost.** The command still takes two commits, but its change applies after the second. A request that finds an open announcement takes one more. The overtaken command gets `expired`, also if the other request was concurrent or earlier.
In the first minute of each 10, a request reads one more period.

**Tests.** `a_paused_control_with_an_id_undoes_no_later_change` fails without the close, and without the overlap of the periods. `the_retry_of_an_interrupted_control_with_an_id_applies` covers a retry.

**What stays open.** [A request that a proxy delays, and a delayed stricter control](delayed-stricter-controls.md).
