# A fast clock extended the limit of 720 hours

**Found by** a model tester: with the only operator's clock 400 days ahead, a proposal that was valid for 401 days was approved.

**Cause.** [The limit](proposal-expiry-limit.md) counted from the later of the local clock and the file's certified ledger time, and `--proposal` signed without the check.

**Fix.** It counts from the certified time alone, in both commands. The ledger's rules are unchanged.

**Cost.** The time for which the ledger has been halted, beyond 10 minutes, counts toward a new proposal's 720 hours.

**Not changed.** `--valid-hours` still counts from the latest clock, so that a slow clock or a halt uses up no id. A clock that is 10 days ahead makes 24 hours 11 days; the displayed expiry is the true one. An action without a proposal file takes its expiry from the same clock, like a transfer.

**Test.** `operator_with_a_fast_clock_signs_no_proposal_that_is_valid_for_more_than_720_hours`.
The 11 days were [fixed later](fast-clock-lengthens-proposal.md).
