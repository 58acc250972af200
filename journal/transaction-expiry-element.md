# A valid pacs.009 with `XpryDtTm` got FF01

**Found** by a model tester, with the reproduction script `pacs009_expiry_is_refused`.

**Cause.** The table of a transaction's children lacked the element, although the schedule read it.

**Fix.** The table has it.

**Test.** `a_transaction_may_have_an_expiry_time_of_its_own` failed before the fix.
