# A linked message got ED05 and settled, and retries of links lost their results

**Found** by a model tester of the [fixes for links](bug-linked-retry-rejected.md). Each case also occurred before those.

| how it showed | cause | fix |
| --- | --- | --- |
| A message got RJCT ED05 while its first copy was in a connector that was cut off, and then settled. Its creditor bank had moved, and the link document named the former member | the refusal for differing legs did not count as one that the directory decides | on a network with a directory, a differing creditor closes the transactions' ids first |
| A settled message with a link document got HTTP 400 or exit code 2 once a leg's creditor had left the directory | only `/v1/links` and `pelham link` looked for an earlier result | if the directory refuses the document and each transaction is a certified leg, the message gets those outcomes |
| A settled link or JSON payment got HTTP 400 once its creditor had moved to the debtor's own member | that refusal did not count as depending on the configuration | it does for an indirect creditor |
| A leg got `conflict` or AM05 once another debtor's creditor had become a member, or had moved before that debtor submitted | the link's digest was computed again only from the entries of indirect legs | an account that is newer than the link counts as indirect, and each member is tried for a leg without an entry |

**Tests.** `moved_creditors.rs` of the payments crate, and `a_retry_keeps_its_outcome_after_its_banks_have_left_the_directory`.

**What stays open.** The digest covers the settling member. If a creditor bank moves between two debtors' submissions, their legs belong to different links, and both expire unpaid. That moves no money, and each answer is true. A digest of the banks' names would need a new kind of leg, and would publish whom a leg pays. Validators could not check it either, so a debtor could pay its leg to another member. If two legs without entries have moved, a retry still gets `conflict`.
