# A client took its time from stepped wall clocks

**Found by** a model tester, with the reproduction script `connector_keeps_stepped_clock`.

**How it showed.** A connector made its first payment while the validators' wall clocks were an hour ahead for 4 s. From then on its transfers expired after 70 minutes instead of 10, and one settled after an outage of 10.5.

**Cause.** A gateway answered `Clock` with the wall clock, not with the guarded time that dates blocks. The client reads that once, and extrapolates it.

**Fix.** The gateway answers with the guarded time.

**Not changed.** The client still reads it once. A reading that is ahead needs [over f + k wrong clocks](client-clock-ignores-k.md), and only lengthens a default deadline.
Dropping the reading once newer headers arrive was rejected: a gateway could send old headers one by one, and a slow local clock would then expire transfers.

**Test.** `restart_of_all_validators_during_a_clock_step_moves_neither_ledger_time_nor_deadlines`, whose check of the client's time fails without the fix.
