# A message got RJCT from the directory, and then settled

**Found** by a model tester. A pacs.008 was in flight during a halt, and its debtor bank's directory entry ended at the cut-over. A resend and `/v1/iso20022/resolve` got AG01, and then the money moved.

**Cause.** A refusal checked only that its id had no entry yet. Validators know no routing, so a copy that an earlier directory had accepted could still settle. A resolution took AG01 and AM02 for permanent, and closed nothing.

**Fix.** `directory_changes.rs` classifies each refusal. If the routing of one of the last 7 business dates accepts the transaction, or a directory limit refuses it, the id is closed first, and the answer follows from its entry. A resolution closes the id after every refusal that any directory could have prevented. The cost is that such a payment needs a new id, and that its refusal takes one commit.

**Test.** `a_copy_in_flight_never_settles_after_a_rejection_by_the_directory`.

**What stays open.** The operators can delete an entry, which leaves no trace in the configuration, and validators serve only the newest one. A connector therefore keeps the last 8 directories that it has seen, which `messages_reach_an_indirect_participant_through_its_member` tests. But a command, or a connector that has started since, still gives a plain resend CNOR or AG01 while a copy is in flight; its resolution is right. I considered three complete fixes. Closing the id after every CNOR uses up the `UETR` of each misspelled BIC, which `a_refusal_that_no_directory_could_have_prevented_leaves_the_id_unused` forbids. PDNG for 10 minutes after any change of the configuration delays most refusals in a large network, and a copy with a deadline lives longer. The real fix is a ledger rule that keeps a deleted entry with its last height. [Tombstones](directory-tombstones.md) are that rule, so this is open only under rule version 4.
