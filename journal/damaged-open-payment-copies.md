# No scan reads the copies of open payments

A model's review asked whether damage in `store.retained.*` can give a wrong answer. We found no such case, and changed nothing.

The directory, the entries and the chunk of a copy each have a checksum, which every read verifies. Compaction copies records without decoding them, and so keeps their checksums. A read that fails uses the archive.
We flipped a bit, zeroed the rest, truncated the file or shifted its contents at 200 offsets of every file, before and after a restart. All receipts, proofs, slices and chunks were right in those 800 cases.
`damage_anywhere_in_the_copies_changes_no_answer` keeps three of the offsets, because each case takes 0.7 s.

The cost of having no scan: damage is found by the first read, and if that is in an outage of the archive, this validator refuses it. The other validators have their own copies.
