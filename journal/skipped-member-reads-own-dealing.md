# A skipped member whose dealing was only late cannot finish (open)

**Found by** a model tester, with the reproduction script `late_ceremony_member_cannot_finish`.

**How it shows.** The others finish without the member. Its own run then says that all of them are excluded, for ever. No secret is revealed, and the network works, but that validator counts toward f + k until it is replaced.

**Cause.** `rsync --ignore-existing` keeps the member's own dealing in place of the absence marker. The member includes that dealing, and saves a result that the exchange can no longer change.

**Not fixed.** `--without` does not say at which step a member was skipped, and it may have run without that option. It would have to discard a saved step once the others' verdicts contradict it,
but [saved steps](ceremony-exclusion.md) are what keeps a member from contradicting itself and disclosing a share. That was not attempted. The manual now says how to avoid it.

**Test.** `known_issue_member_that_has_read_its_own_skipped_dealing_cannot_finish` is expected to fail.
