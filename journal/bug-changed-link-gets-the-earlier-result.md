# A changed link document gets the result of the earlier link

**Found by** a model tester of [the fix for links after a directory change](bug-link-after-a-directory-change.md), which caused the first case and widened the second.

**Steps.** Start a cluster of four, and add the directory entry `SAVEZZ00,Bank,1,,,`. The directory then never changes. A link has two legs of EUR 100.00: member 0 pays 2, and member 2 pays 3.

*An invalid document.*

1. Member 2 sends the link to `/v1/links?wait=false`. Member 0 sends its leg as a pacs.008 to `/v1/messages`, with these `legs`, and gets ACSC.
2. Member 0 sends the same XML with another second leg: a new id, 500.00, and the unknown creditor `NONEZZ00`.

It gets ACSC, although that leg does not exist. An unknown currency has the same effect. Before the fix it got 400, and with a valid creditor it gets AM05.

*A corrected creditor.*

1. Member 0 sends a link with new ids to `/v1/links?wait=false`, and gets `reserved`.
2. It sends the link again with `SAVEZZ00` as the second leg's creditor. It gets `reserved`. Before the fix it got `conflict`, as it does with the creditor `1`.
3. Member 2 sends the first document, which settles and pays member 3.
4. Member 0 sends the corrected document again, and gets `settled`, although `SAVEZZ00` and its member got nothing. This step's result is older than that fix.

Up to step 2, both showed in two of two runs. No money moves twice.

**Cause.** `has_certified_legs` only checks that each transaction is a leg of some link, and compares nothing with the document.
The comparison in `own_legs.rs` accepts any member as the former creditor of another debtor's leg to an indirect participant, whether or not that bank has ever moved.

**Fix.** One comparison serves `/v1/links`, a message's `legs` and the commands. A document is a repeat only if the certified digest follows from it, with each creditor replaced by a member that has had an entry for the named bank. [Tombstones](directory-tombstones.md) supply those members after an undated move. A message's transactions must also be exactly the document's own legs.

**Limits.** Under rule version 4 a removal leaves no tombstone. After such a removal by 0.7.0, a retry gets 400, or `conflict` with the leg's outcome.
The digest covers members and not names, so a change to another bank of the same member is a repeat. [A marker](bug-link-after-a-branch-gets-an-entry.md) detects one to a bank that has left that member.

**Tests.** `a_corrected_creditor_that_has_never_moved_is_a_conflict` and `a_refused_document_has_certified_legs_only_if_it_is_that_link`.
