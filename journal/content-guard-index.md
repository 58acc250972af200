# A copy of the other message type paid again after a split

**Found** by a model tester, with the reproduction script `copy_of_other_type_pays_twice`. The second transaction of a pacs.008 settled again as a pacs.009 of its own.

**Cause.** The guard of `MsgId`, `EndToEndId` and the values included the transaction's index among those with its `EndToEndId`, which a split changes.

**Fix.** The index counts only transactions that also have the same values. Later indexes have a new domain. A transaction that had an index above 0 in release 0.3.0 also looks that id up.

**Test.** `a_transaction_that_is_split_from_its_message_and_changes_its_type_pays_nothing` failed before the fix, and covers a guard of 0.3.0.

The first fix also counted only valid transactions, so that index 0 was always held. A model tester's script `content_index_depends_on_clock` showed that this made the index depend on the clock, and paid a copy twice. `a_transaction_that_is_not_yet_due_keeps_its_index_among_equal_ones` covers that.

Dropping the index would be simpler, but each of thousands of equal payments with `NOTPROVIDED` would then conflict with the first, and take two more commits.

A transaction that 0.3.0 paid with an index above 0 needs a [migration](missing-records-of-earlier-releases.md).
