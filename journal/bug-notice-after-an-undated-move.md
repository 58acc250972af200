# A resent notice was delivered again, or rejected, after an undated move

**Found** by a model tester of the [fix for retries after a move](bug-retry-after-directory-move.md), which covered only entries with dates.

**How it showed.** After `directory change --remove BANK --add ...`, a resent pain.013 was delivered again, to the new member, and a delivered camt.056 got RJCT AGNT. After a removal both got RJCT CNOR.

**Cause.** A notice's id includes its receiving member, and validators serve no earlier directory.

**Fix.** A notice whose receiver is no member looks its id up for every member. The content digest omits the `AppHdr`, so an equal notice counts only if its payload leads to the same receiver now. Otherwise one message to several banks would reach only the first.

**Tests.** `a_notice_keeps_its_status_after_an_undated_move_and_still_reaches_another_bank`.

A notice was still delivered again if its receiver had become a member since. Now any entry or [tombstone](directory-tombstones.md) of its receiver causes that search.
