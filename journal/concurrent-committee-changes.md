# `committee change` activated another command's plan

**Found by** a model tester.

**How it showed.** Two `committee change --replace` ran at once. One printed `applied` although its validator kept its old key, and the other exited 1 although its validator was replaced.
Repeating the first `--id` printed `applied` again.

**Cause.** After its plan, the command activated whichever plan was current. A repeat accepted any boundary under its id.

**Fix.** The command reads the committee from no lower than its plan's height, and goes on only if that is exactly what its own change produces. The confirmations cover the plan,
so the ledger rejects the activation if the plan is replaced later. A repeat is a conflict if its id has started the current epoch and that lacks the change.
The ledger keeps no earlier validator sets, so a repeat after a further epoch still relies on the id alone.

My first fix checked the activation against a configuration that a new client had read. One test run then failed with "no committee change is planned": the three validators that answered first
had not executed the plan yet. The session now takes the configuration of the plan's proof, and `activate` waits for one more height before it says that nothing is planned.

**Tests.** `repeated_change_is_a_conflict_if_its_id_has_activated_another_plan` is deterministic. `each_of_two_concurrent_changes_reports_its_own_effect` must pass in every order,
but shows the old bug only when the race occurs, like the tester's reproduction script `concurrent_change_reports_applied`.
