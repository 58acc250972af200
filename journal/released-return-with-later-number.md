# A return that 0.3.0 settled got AM05 after the upgrade

**Found** by a model tester, with the reproduction script `released_return_loses_its_status`. Two returns of one payment had one `MsgId`, and the first had the `RtrId` NOTPROVIDED.

**Cause.** Since [a placeholder is no id](placeholder-return-id.md), the second repeats the first. The search stopped at that number, and never read the return's own entry.

**Fix.** Before it reports a conflict, the submitter searches all numbers for its copy.

**Test.** `a_return_keeps_its_status_after_one_with_its_message_id_and_a_placeholder` failed before the fix.

**Cost.** One look-up for each return of the payment, only before AM05.
