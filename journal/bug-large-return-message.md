# A large pacs.004 never gets its final answer

**Found by** a model tester. Of 50,000 returns with `--timeout 10`, 31,110 were paid after the third attempt, and still after the eighth.

**Cause.** Each attempt starts at the first transaction, and reads one receipt for each settled return, which uses up the timeout.

**Status: open.** No fix has been attempted, for lack of time. The proposal is to settle the returns without an entry first, and to read the other receipts in ranges.

**Test.** `known_issue_retries_of_a_large_message_time_out_on_its_settled_returns`.
