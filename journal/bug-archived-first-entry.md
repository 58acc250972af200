# An open payment needs its archived first entry

**Found by** a model tester. In an outage of a shared archive, a cancellation and an acceptance got `unknown`, and the payment settled later. The stream of its creditor stopped at the completion. After `--accept-lost-history` it stopped for good.

**Cause.** `find_payment` and `attach_first_entries` need the receipt of the first entry, which moves to the archive although the payment is open.

**Status: open.** No fix has been attempted, for lack of time. The proposals are to keep those entries local, or to prove open payments from the state, and to deliver a completion with an error for its references.

**Test.** `known_issue_an_archive_outage_hides_the_first_entry_of_an_open_payment` shows that the receipt is unavailable. Remove it with a fix that needs no receipt.
