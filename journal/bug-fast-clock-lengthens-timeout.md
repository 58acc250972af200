# One fast clock lengthened every timeout

**Found by** two model testers.

**Symptom.** With the debtor's clock an hour fast, `--timeout-ms 5000` reserved for an hour. From 7 days, every open payment got `limit_exceeded`. A validator that was 25 s ahead when a connector started added that to each timeout until the connector's restart.

**Cause.** A timeout counted from the latest of all clocks. That is the safe start of a default lifetime, but a timeout is a deadline. The one validator's reading was extrapolated for ever.

**Fix.** A timeout counts from [a reading of f + k + 1 clocks](bug-settled-after-deadline.md), or from ledger time if that is later. Each reading replaces the single validator's.
The certified time alone would not do: it trails by 2 s on an idle network, and by the whole halt in one, which would expire a payment at once and use up its id.
The same mistake was in `read_network_time_ms`, which took one validator's word within 30 s, and in the connector, which sent no rejection for an unreadable payload if its own clock was past the deadline.

**Wrong guess.** The first fix started the timeout when the reading arrived. A model tester paused all validators for 12 s, and a queued payment with a timeout of 3 s settled afterwards.
The timeout now counts from the transfer's admission, so no wait for the clocks, the connection or the key lease lengthens it.

**Tests.** `timeout_counts_from_the_clocks_of_a_quorum` and `wait_for_the_validators_clocks_does_not_lengthen_a_timeout` in `crates/gateway/tests/service/clocks.rs`.
