# A member that replaces its file can end a ceremony's attempt

**Known since** [exclusions](ceremony-exclusion.md#what-remains) were added. It is open. It reveals no secret, and never installs two networks.

**How it shows.** A member publishes a valid dealing, and replaces it after some others have accepted it. Those have published verdicts on a key that includes it, and the rest exclude it.

**Why the ceremony cannot prevent it.** It has no agreement on the files, because the members have no common key and no network yet. A member that withdrew a published verdict could be made to disclose a live share.
An exchange that keeps the first version of each file prevents it. Otherwise the copies in `pending/` show who signed two versions, and a new plan omits that member.

**Test.** `known_issue_dealing_that_is_replaced_after_two_acceptances_ends_the_attempt` is expected to fail.

**Review.** A second model reviewer agrees that the attempt only fails, and names its culprit, but **a fix is not impossible**. The plan has every member's signing key, so f + 1 rounds of signed echoes with deadlines would agree on each file.
That is 34 more exchanges of files among 120 banks, and a deadline that excludes an honest late one. It was not built.
