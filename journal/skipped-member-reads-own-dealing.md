# A skipped member whose dealing was only late could not finish

**Found by** a model tester, with the reproduction script `late_ceremony_member_cannot_finish`.

**How it showed.** The others finished without the member. Its own run then said that all of them were excluded, for ever, and its validator counted toward f + k. A late answer did the same.

**Cause.** `rsync --ignore-existing` keeps the member's own dealing in place of the absence marker. The member included that dealing, and saved a result that the exchange could no longer change.

**Fix.** If a member that `--without` names cannot finish, it replays the exchange with itself absent from the dealings, and then from the answers. No other step determines the key.
It installs the result only if every remaining member has confirmed that network id, like any late member.

Discarding a [saved step](ceremony-exclusion.md) was rejected, because those keep a member from contradicting itself and disclosing a share. A replay changes none, and signs only a confirmation, if the member has none yet.

**Tests.** `member_that_has_read_its_own_skipped_dealing_finishes_without_signing_again` and `member_that_has_read_its_own_skipped_answer_finishes` failed before. The first has the steps of the script, which was lost.

**Cost.** A replay saves nothing, so an excluded member that waits computes its share again in each poll.

**Review.** A second model tester showed with `two_late_members_cannot_finish` that a replay keeps another excluded member's late file. A fresh copy of the coordinator's `exchange` then lets both finish, as the manual says.

**Second fix.** A replay no longer guesses the step and the member. `skip` writes each marker a second time, under a name that no member uses, and a replay omits exactly the excluded members that have such a copy. Trying all subsets of them would take up to 2^43 runs. `two_late_members_with_one_exchange_finish` was expected to fail before.
