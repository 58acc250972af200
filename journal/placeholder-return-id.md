# A return with a placeholder as its `RtrId` paid again

**Found** by a model tester, with the reproduction script `placeholder_return_id_pays_twice`. A copy with the same `MsgId` and a real `RtrId` settled too.

**Cause.** The submitted return treated `NOTPROVIDED` as absent, but the reader of the earlier return's payload did not, so the two had different ids.

**Fix.** Both use one function. Streams and statements omit such a `return_id` too.

**Test.** `a_placeholder_is_no_return_id` failed before the fix.
