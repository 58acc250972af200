# A return could be returned

**Found** by a model tester, without a script. A pacs.004 that named a return by `OrgnlClrSysRef`, and omitted `OrgnlMsgNmId`, settled.

**Cause.** Only the stated message type was checked, not the type of the entry.

**Fix.** An original whose payload is a pacs.004 gives AG09, however it is named. Under a lost key it stayed returnable until [a later fix](return-by-location-after-key-loss.md).

**Test.** `a_return_cannot_be_returned` failed before the fix.
