# A return's AB03 becomes AM05 after a key loss (open)

**Found** by a model tester, with `expired_return_changes_after_key_loss`. A return is resolved before its original, and its later submission gets AB03. After a key loss it gets AM05, and so does a new `RtrId`. Release 0.5.0 gives AB03 and ACSC. No money moves.

**Cause.** Since [AB03 needs a selected original](no-expiry-without-a-selected-original.md), it takes a return number. The `RtrId` of an unreadable entry is unknown, so `take_return_number` refuses every return of that payment. Release 0.5.0 does the same to a return that is resolved after its original.

**Not fixed.** The earlier fix stays, because it prevents a double payment. The AM05 states that the entry has expired, and asks for a pacs.009. Skipping an unreadable expired entry would let the expired return pay under the next number, unless it has a closure. A marker for each AB03 would keep the first answer, but not admit the new `RtrId`. Neither was tried.

**Test.** `known_issue_an_expired_return_gets_am05_after_a_key_loss`.
