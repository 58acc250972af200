# `submit --check` counted reserved funds

**Found** by a model tester. It said that the balance covered a file, which then got `insufficient_funds`.

**Cause.** It read the booked balance.

**Fix.** It compares the total with the available balance above the floor.

**Test.** `a_check_reports_that_the_files_together_exceed_a_balance`.
