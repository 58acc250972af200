# A retry after a move in the directory lost its outcome

**Found** by a model tester. After its creditor bank had moved, the resolution of a queued pacs.008 cancelled nothing, and the payment settled. A resent pain.013 was delivered again, to the new member. In JSON and `pelham transfer`, a settled payment was refused as invalid once its debtor bank had moved, or its limit was lowered.

**Cause.** Each attempt was routed anew before its entry was read. The comparison by content recognized the queued payment, but only after the step that cancels it. A notice's id includes its receiving member.

**Fix.** A resolution acts on the result of that comparison. A notice first looks for its ids under the routings of the last 7 business dates. A JSON request or a command that the directory refuses compares the entries of its ids, and is refused only if one has none.

**Tests.** `a_resolution_cancels_a_queued_payment_whose_creditor_bank_has_moved`, `a_notice_is_delivered_once_although_its_receiver_has_moved` and `a_retry_keeps_its_outcome_after_its_banks_have_left_the_directory`.

**What stays open.** A CSV file with such a row is refused as a whole, with exit code 2 and no outcome for any row.
