# `watch` ignored signals, aborted on a closed pipe, and resumed past unread lines

**Found by** two model testers, with the reproduction scripts `watch_ignores_termination`, `watch_ignores_signals` and `watch_aborts_on_closed_pipe`. One also saw a resume cursor that lay 500 lines past what the consumer had read.

**Cause.** `watch` wrote in the task that awaited the signal, so a stalled consumer blocked both. Its notes used `eprintln!`, which panics on a closed pipe. Its cursor counted lines that a closed pipe had discarded.

**Fix.** A thread writes the lines, the payload files and the notes, and advances the cursor after each complete line. After a signal, which now includes SIGHUP and SIGQUIT, it gets 1 s, and the last note gets another.
After a broken pipe `watch` prints no cursor, because nothing tells it how much the consumer has processed.

**Test.** `crates/cli/tests/watch.rs`.

**Cost.** None measured. A consumer that wakes in the milliseconds between the last note and the exit can get one line that the cursor repeats.
