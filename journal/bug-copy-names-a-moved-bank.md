# The search for a copy's original after a move missed copies, and refused other payments

**Found by** a model tester of [that search](bug-copy-after-a-move.md). It was incomplete, and it caused the false refusal.

**Steps.** A bank has `unique_transaction_id = false`. A copy with a regenerated `UETR` paid again in three cases:

- its creditor bank had moved, and its `InstdAgt` named the new member;
- its creditor was a branch that had got a directory entry;
- its creditor was a member that had been removed, and had become an indirect participant.

Conversely, a payment to a bank that had left a member got AM05 with `ORIGINAL-ACSC` after a payment to that member itself with equal references and values.

**Cause.** The search listed only the members to which past entries route the copy's next agent. It then took any holder of such a member's key for the original.

**Fix.** The search also lists each member of any entry of a bank after the debtor's, and the account that the entry's identifier names. The holder of a key that covers the `TxId` is the original only if its message names a bank that also leads to the copy's creditor.

**Cost.** A payment takes up to two look-ups for each such member but its creditor. That is new for a branch of another member, a former member, and a participant that is paid through another `InstdAgt` than its member. A holder costs one read of its payload. Without a directory nothing changes.

**What stays open.** If the holder's payload key is lost, its bank is unknown, and the payment gets AM05. So does a payment after an equal one to another bank, if each bank has had the other's member (`known_issue_equal_payments_to_two_banks_that_have_swapped_members_count_as_copies`). A payment that the former member has rejected or returned needs a new `TxId` to reach the new one, as under the default settings.

**Tests.** `a_copy_is_a_duplicate_however_it_names_a_bank_that_has_moved` and `a_payment_to_the_former_member_itself_is_no_original`.
