# A corrected name in a dated directory entry closed the ids of early messages

**Found by** a model tester of [the tombstones](directory-tombstones.md), which caused it.

**Steps.** Add an entry that starts next week. Replace it with one that has another name and the same member and dates. Send a pacs.008 to that bank today.

Its CNOR closes the id, although no directory has ever accepted it. So the same `UETR` gets AB03 once corrected, or once the entry has started. Without the replacement the id stays unused.
Replacing a whole directory also left a tombstone for each dated entry, which counted toward their limit.

**Cause.** Only an entry for all dates prevented a tombstone.

**Fix.** A removed entry leaves none if the change gives its member an entry for its whole period. This is part of rule version 5.

**Test.** `a_replaced_entry_leaves_a_tombstone_only_if_its_member_loses_a_date`.
