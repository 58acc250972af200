# `committee change` exited with 2 after it had planned

**Found by** a model tester, with a `--receipt` in a missing directory. Exit code 2 means that nothing was submitted, but the plan was replaced.

**Cause.** Only the second of the command's two operations checked the path.

**Fix.** The first checks it too. No other operator's command has two operations.

**Test.** `change_with_an_unwritable_receipt_path_plans_nothing`, which failed before.
