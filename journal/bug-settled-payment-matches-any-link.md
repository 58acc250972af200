# After a move, a settled payment matches a leg of any link

**Found by** a model tester, who sent random sequences of payments to a bank that moved and to one that did not. No recent change caused it.

**Steps.** A pacs.008 settles, alone or in a link. Its creditor bank moves to another member. The message is sent again as a leg of another link, such as the first one with a corrected amount in the other leg. It gets ACSC as a repeat, although that link never settles. Without the move it gets AM05. No money moves again.

**Cause.** If the entry under the id has another creditor, `inspect_conflict` compares only the two messages, and not their links. A link's hash covers the creditors, so it differs after a move even for a true retry.

**Fix.** `find_earlier_entries` already recognizes a true retry of a link. If it finds none, a leg's conflict with a settled, reserved or queued payment stands, and the payloads are not compared. While another leg's result is unknown, the links are not compared, so that leg gets PDNG. A legacy entry is still compared by its payload alone.

**Test.** `a_settled_payment_is_no_leg_of_another_link_after_its_bank_has_moved`.

**A bug in the fix.** A model tester found that after a move and the loss of the payload key, a true retry got AM05 for each leg instead of PDNG. `submit_legs` discarded the statuses of a recognized link if any had an `original`, which an unverified repeat has too. Before the fix, that gave AM05 only to the legs whose banks had not moved. Now only a rejection with an `original` discards them. `link_is_pending_if_its_payload_key_is_lost_after_a_creditor_bank_has_moved` shows it.
