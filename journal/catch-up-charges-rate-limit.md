# A catch-up put rate-limited members into debt

**Found by** a model tester (`catch_up_charges_rate_limit`).

**How it showed.** A bank sent 190 transfers/s under a limit of 200. After a rolling restart every gateway refused it, and a third of its transfers were late, by up to 14 s.

**Cause.** A gateway charges each stored batch to its debtors at the current time. A catch-up of t seconds charged t seconds of traffic at once, to a bucket that holds one.
Only unused rate repays such a debt.

**Fix.** The gateway knows its validator's round, and does not charge a batch that is over 8 rounds old. That covers restarts, pauses and cut-offs, because the round jumps to the
head before any old batch is stored.

A cap on the debt was rejected: every gateway may admit a bundle at once, so only an unbounded debt keeps the average. Refilling by ledger time was rejected, because ledger time can stand still.

**Test.** `batches_that_are_stored_to_catch_up_do_not_count_toward_a_rate_limit`. **Cost.** One atomic store for each step.
