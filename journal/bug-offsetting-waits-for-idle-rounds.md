# Offsetting waited 3 s on a quiet network

**Found by** a model tester.

**Symptom.** With 10,000 payments in another bank's queue, two payments that offset each other settled after 3.1 s instead of 0.08 s.

**Cause.** Their block fell into the pause after a run. The network then went idle, where ledger time needs three rounds of 1 s to advance.

**Fix.** The ledger reports the end of the pause as its next deadline, which ends the idle wait. It does so only after entries that no run has considered: a hint after every skipped run would keep a network with a long queue from ever idling.
The hint decides no outcome, so it also works under rule version 4.

**Test.** `skipped_run_reports_the_end_of_the_pause_and_an_idle_block_does_not` in `crates/ledger/tests`.
