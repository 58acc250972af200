# A wrong clock paid a participant's former member

**Found by** model testers, on running clusters.

**How it showed.**
- A connector whose clock was two minutes slow paid the old member after a bank's move, and reported the new business date.
- With exact clocks, the new member's first instant payments were in blocks of the old date.
- After a move, a pacs.004 to that bank got AG09 for every earlier payment.

**Cause.** `Routing` took its date from the local clock alone, and mapped a bank in a return with today's entry.

**Fix.**
- `get_routing` uses the network's time. `confirm_check` waits for that time if there is a directory, and repeats a check if the local date differs.
- Ledger time trails it, so a payment to an indirect participant, and a message that names one, waits for a certified block of its date. A long CSV file stops at a row whose bank has moved since the check.
- A return and a pacs.028 also search the members of the bank's earlier entries. If two have such a payment, neither is chosen.

Making an entry's end the bundle's expiry was considered. It would use up the id of each payment in flight at the cut-over, and shorten reservations. So the date of the submission counts: a payment that was sent before the cut-over goes to the member of that date.

**Tests.** `crates/payments/tests/payments/business_dates.rs`, and `a_wrong_clock_does_not_change_which_member_is_paid` in `crates/cli/tests/connector/scheme/directory.rs`.
