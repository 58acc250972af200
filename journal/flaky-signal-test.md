# A signal test failed once in CI

**Found by** CI, on 32 cores with 32 test threads: `a_signal_during_the_wait_for_the_configuration_leaves_complete_outputs`. Its output was not kept.

**How it showed.** Twelve runs beside eight other tests passed. Run by 24 threads of one process, it failed 98 times in 360, each time with `AddrInUse`. That is the only failure that I could produce, so I take it for CI's.

**Cause.** The test, not the product. For each signal it closed its listener and bound the same port again at once. A child that another thread has forked holds a copy of every descriptor until its `exec`,
so the old listener could still exist. Signals and sleeps, which were the first suspects, had no part in it.

**Fix.** The test waits until the port is free. The same 360 runs then passed, which also tried 1,080 signals on the product. `successor_that_exits_at_the_handover_needs_only_a_restart_and_can_move` had the same
pattern, and now waits too. The tests that stop all validators wait until the kernel has stopped them, because SIGSTOP is asynchronous. Neither of those was seen to fail.

The other new tests of `crates/cli/tests` that sleep use the sleep as the length of a fault, and a longer one changes no assertion. The overload test is in `flaky-attack-and-overload-tests.md`.

**Cost.** None.
