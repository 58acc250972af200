# Input that waited until after a cut-over paid a bank's former member

**Found by** a model tester, on a running cluster.

**How it showed.** `pelham submit first.csv second.xml` waited 20 s for a reservation of the first file. The message's creditor moved at a cut-over meanwhile. Ten seconds into the new date, the message paid the former member.

**Cause.** The command checks all inputs before it sends any, and only a CSV row was compared with the routing at its sending. That comparison also missed a debtor that had moved, and a branch whose entry had just started.

**Fix.** `Submission::settle_message` sends nothing if a credit transfer was checked on another date, and now has another creditor or none. The message is pending, and a rerun routes it anew, as for a CSV file. A row is compared by both of its banks.

Checking the message again in the command was considered. It would leave the library's callers exposed, and bypass the checks that span all inputs.

**Test.** `input_of_an_earlier_date_is_sent_only_if_its_banks_have_not_moved` in `crates/cli/tests/connector/scheme/routing_dates.rs`.
