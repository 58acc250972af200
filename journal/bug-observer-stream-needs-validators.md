# A stream from the observer stopped while no validator answered

**Found by** a run of the tests: `observer_serves_the_whole_ledger_after_a_kill_and_without_validators` failed in 17 of 17 runs. No release had the bug.

**Cause.** A stream had begun to prove the configuration at the height of each page. Unless the read named the observer, that request went only to the validators, also for a page from the observer.

**Wrong guess.** I first took it for a transient refusal by the observer, because I had seen one failure and no repeat.

**Fix.** With an observer configured, the stream asks it and the validators at once, and takes the first proof. Asking the observer first would let it delay each page by a read timeout.

**Test.** The same one.
