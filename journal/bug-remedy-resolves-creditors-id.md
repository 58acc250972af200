# An `accept` that timed out told the creditor to close its own id

**Found** by a model tester, who ran the printed `pelham resolve`. It reported `expired` for a payment that had settled, and used up the creditor's own `INV-1`.

**Cause.** All commands shared the remedy of `transfer`.

**Fix.** Only a command that pays under its `--id` names that and `resolve`. All others say to run the same command again.

**Test.** `the_remedy_for_an_unknown_answer_names_no_id_of_the_creditor`.
