# A delayed `pelham control --id` denied the effect of its recorded id

**Found by** a model tester of [the announcements of chosen ids](bug-delayed-control-with-an-id.md).

**How it showed.** The command was paused, a rerun recorded its id, and another request then changed the control. In 5 of 10 trials the first command exited with 1, and said that it had had no effect. A repeat must get its id's outcome.

**Cause.** The command looked up its id only at its start. A later change in the control's sequence then refused it.

**Fix.** A refused request looks up its id again, and reports that entry if there is one. This costs one read for each refusal.

**Test.** `a_delayed_copy_of_a_control_with_an_id_gets_that_ids_outcome`.
