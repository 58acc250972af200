# An interrupted `restart-network` could not be repeated

**Found by** a model tester.

**How it showed.** The run whose own approval completed the quorum was killed. Its repeat demanded a new incident, and the others waited for its approval for ever.

**Cause.** The plan was applied to the log before the approval was written, and an applied plan cannot be approved again.

**Fix.** The report and the approval are each saved before the next step begins.

**Test.** The simulator's operator now interrupts every run once at its save, and repeats it. The tester's reproduction script is `restart_network_interrupted`.
