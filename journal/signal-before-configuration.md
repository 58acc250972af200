# A signal during the wait for the configuration left no outcomes

**Found by** a model tester, with the reproduction script `signal_in_outage_writes_no_outcomes`, in the fix for [uncertified configurations](uncertified-configuration.md). No release had it.

**Cause.** The new wait, of up to the whole timeout, came before the signal handlers. I had judged that harmless because nothing is sent, and had given the existing test three validators to get past it.
But a scheduler reads exit code 3 and the outcomes file.

**Fix.** A signal ends that wait like its timeout: the outputs say `unknown`, and the exit code is 3. A signal between the wait and the first submission, while files are read, also exits with 3.

**Test.** `a_signal_during_the_wait_for_the_configuration_leaves_complete_outputs`, which failed before. **Cost.** None.
