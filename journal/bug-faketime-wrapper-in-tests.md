# A test with a wrong clock read the previous command's report

**Found by** CI, in `a_clock_that_is_ahead_does_not_pay_a_future_message`. A real failure of that test would be a payment before its date.

**Cause.** The harness. The test ran two commands through the `faketime` wrapper, ignored their exit codes, and read one report file after each.
The wrapper refuses to start if `/dev/shm/sem.faketime_sem_PID` exists for its own process ID. Other tests kill validators that have the library preloaded, which leaves such files, and process IDs wrap.
The second command then did not run, and the test compared the first report, PDNG, with ACSC.

With such a file in place, the wrapper exited with "sem_open: File exists", and the preloaded library worked. The output of the failed run is lost, so this is the only cause that could be reproduced, not a proven one.
The design review found no path to an early payment: a submission compares a start with the time of a certified header.

**Fix.** `support/clock.rs` preloads the library without the wrapper. Each command first removes the old report, and a missing report fails the test with the command's output.

**Test.** The same one, which passed 50 of 50 runs on overloaded cores, and `a_wrong_clock_neither_pays_before_a_start_nor_rejects_what_can_settle`.
