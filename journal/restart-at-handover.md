# A network restart just before a handover left every validator recovering

**Found by** two model testers.

**How it showed.** All validators crashed after the activation's block was notarized. `restart-network` succeeded, they certified the boundary, and then all stayed `recovering` for ever.

**Cause.** An approval raises the first signing round above the boundary. The handover takes such a bound for that of a recovery, whose lost log may have had votes of the next epoch, and marks the log incomplete.

**Fix.** A report records whether the validator can have signed in a later epoch. It cannot if its key file has held this epoch's share without interruption, because that share is erased before the first signature of the next.
It also cannot if its log is intact and has no such bound already. A later recovery clears the record, and so does the handover, which then keeps the log's state.

My first design trusted any key file with the share. But a key backup from an earlier epoch can recover that share from peers that lag, so a key file now notes that its share was recovered.
Such a validator with a lost log recovers again after the handover, as before. If that leaves fewer than q, a second network restart is needed.

The flag is a spare bit of the summary's first byte, so old logs decode as before.

**Tests.** `network_that_restarts_between_the_boundary_and_the_handover_enters_the_new_epoch` and `bound_past_the_boundary_needs_a_recovery_unless_a_network_restart_has_set_it_last`.
The tester's reproduction scripts are `network_restart_at_handover_halts` and `network_restart_during_handover`. The model checker does not cover this combination.
