# The marker of a skipped bundle claimed another submission's entry

**Found by** a model tester (`overlap_unmarked_after_key_rotation`), in the fix for [overlapping submissions](overlapping-submissions.md).

**How it showed.** While the creditor rotated its key, two connectors both reported one payment as new. The money moved once.

**Cause.** The bundle with the old key executed its marker and not its payment. The other bundle settled the payment later in that block, so both markers preceded the entry.

**Fix.** A marker speaks only for an entry with the `payload_hash` that its bundle held. Other keys give another hash.

**Test.** `a_bundle_with_stale_keys_does_not_own_the_entry_of_a_later_one_in_its_block`, which failed before. **Cost.** None.

**What remains.** By reading: if the supervisor changes and changes back between two such bundles of one block, their hashes are equal.
