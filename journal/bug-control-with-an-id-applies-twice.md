# An interrupted `pelham control --id` applied twice

**Found by** a model tester of [the fix for delayed controls](bug-paused-connectors-reorder-controls.md), which caused it. No release has it.

**How it showed.** `pelham control sign-off --off --id A` was killed once its change was in effect. A look-up of `A` got 404. The bank signed off again, and a repeat of the command undid that. A command that was only paused at that point undid the later change when it resumed. Each showed in 4 of 4 trials, and in none before that fix.

**Cause.** The command made its change in the control's sequence, and only then under its id. So a change could be in effect while its id had no outcome, and the second entry had no order.

**Fix.** The command reads the sequence, and is refused if a later request has superseded it. It then makes the change under its id, and repeats it in the sequence. That second entry is ordered, so a delayed one is left out.

**Cost.** A command that is killed between the two entries does not stop a delayed earlier request, as in 0.7.0.

**Tests.** `command_with_an_id_makes_its_first_change_under_that_id` and `the_check_of_a_delayed_control_finds_a_later_change_and_submits_nothing`.
