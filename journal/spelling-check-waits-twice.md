# An outage during the spelling check took two timeouts

**Found** during development, as the cost of [batches with their own timeouts](spelling-check-on-a-slow-link.md).

**Cause.** A large batch that failed was repeated at the minimal size with a new timeout.

**Fix.** The retry's timeout runs from the failed batch's last answer. On a link that has become slower, answers arrive until the batch fails, so the retry has nearly a whole timeout. In an outage it has what remains of one.

**Rejected.** Half a timeout for each attempt would fail a link on which a minimal batch takes longer than that, and which passes today.

**Test.** `an_outage_during_the_spelling_check_ends_submit_after_one_timeout` failed before.

**Cost.** An outage of between one and two timeouts now ends the command with exit code 3 and nothing sent, as it does at any other step.
