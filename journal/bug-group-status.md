# `GrpSts` contradicted the transactions

**Found** by model testers. A streamed pacs.002 gave a whole message the status of one transaction, so one message got ACSC twice and then RJCT. A report with ACSP and RJCT said PART, although nothing had settled.

**Cause.** The stream built a group from one entry, and PART was the default beside any rejection.

**Fix.** A streamed report has `OrgnlGrpInf` inside its transaction, no group status, and a return's `RtrId`. PART needs an ACSC.

**Tests.** `a_streamed_report_has_no_status_for_the_other_transactions_of_its_message` and `group_status_follows_the_rules_of_the_message`.
