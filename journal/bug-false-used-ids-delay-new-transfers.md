# A false list of used ids delays new transfers

**Found by** a model tester, in the fix for [retries](bug-retries-delay-new-transfers.md). One of six gateways called every id used. At 70,000 retries a second the p99 of new transfers was 1.2 and 1.9 s, against 0.2 and 0.3 s when it only censored.

**Cause.** The bundle joined the end of the queue of retries. A standby's request moves such a bundle to the front, but one whose ids are checked before its upload has no standbys.
Also, any gateway's `PartlyExecuted` took a bundle out of that queue, and counted against the first gateway.

**Fix.** Two more gateways check the ids of such a bundle. If either finds an unused one, the bundle goes first. `PartlyExecuted` from a gateway that was not asked for the receipts has only that effect.
If both are faulty too, the bundle still waits for its turn. The tester's case has not run again.

**Test.** `payment_that_a_check_of_ids_falsely_calls_a_retry_passes_the_real_ones`. Without the fix it failed in two of three runs, because the client's order of gateways is random.
