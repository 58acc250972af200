# Sequence numbers of void rounds outlived a recovery

**Found by** a model-made code review. It was not reproduced on real processes.

**How it would show.** A sequence number starts at its round and never falls, so after a handover it stays at the old committee's last void round. A validator that then lost its log continued from the current round,
below the statement that its peers kept. Each restart became a recovery until the rounds had caught up. After a network restart that would leave fewer than q validators signing.

**Cause.** The design assumed that rounds only rise.

**Fix.** A validator that is shown a verified statement of its lost log, in a restart answer or in a report, continues in the round above that statement's number.
A recovery does not wait for every peer, so one that did not answer can still hold such a statement, and cause one needless recovery.

**Test.** `recovered_validator_passes_a_lost_statement_from_above_the_current_round`. The network restart calls the same function, and has no test of its own for this.
