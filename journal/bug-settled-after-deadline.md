# Acceptances, queued payments and legs that were sent after their deadline settled

**Found by** three model testers. The variant with slow clocks was known from a review of `submission-time.md`.

**Symptom.** With correct clocks and no fault, 13 of 30 acceptances that were sent 30 ms late settled, and 43 of 45 queued payments. After two halts in a row, an acceptance settled 4 s late.
If the bank's clock and its validator's were both 20 s slow, an immediate payment settled late too.

**Cause.** The ledger checks every deadline against the bundle's submission time. The client made that time current only if `expires_at_ms` lay between the certified time and the latest clock that it knew.
Open payments keep their deadline in the kind, an acceptance has none, and two slow clocks raised no doubt.

**Fix.** `SubmissionTimes::needs_quorum_time` decides for all kinds. It covers every timeout, acceptance and linked reservation, and each deadline up to 30 s ahead. Such a transfer waits for a reading of the validators' clocks, and others pass it.
The fix is in the client alone, so it works under rule version 4 too.

| considered | why not |
| --- | --- |
| An acceptance carries its reservation's deadline, as the testers proposed | A transfer that the `acceptance` control has reserved states none, and the last leg of a link decides the other debtors' deadlines too |
| Keep the (f + 1)th lowest of 2f + k + 1 clocks | With f = 0 that is the slow validator's clock. And 77 answers for every two-phase payment leave no spare under full attack. The read now ends when f + k + 1 clocks agree, and asks more only if they do not |
| Use the reading alone | It lacks the answers' transit time, so a payment that is late by less would settle. A local clock within the reading's range is used instead |

**Cost.** f + k + 1 small requests every 15 s for a client that sends such transfers, and one round trip for its first after a pause of 30 s. With a wrong local clock, two reads a second.

**Tests.** `submission_time_is_current_for_every_kind_that_a_deadline_decides` and `slow_local_clock_and_slow_first_validator_do_not_hide_a_passed_deadline` in `crates/gateway/tests/service/clocks.rs`.

**Approved acceptances.** A model tester of this fix found that it missed `Client::submit_action`, which has no bundler. With several operators, `pelham approve` settled one of 16 requests for funding although it started 30 ms after the deadline.
The connector was unaffected only because it reads the clocks for another check. Both paths now ask `can_settle_open_payment`. The test is `submission_time_of_an_approved_acceptance_is_current`.
