# After a key loss, a return paid although its resolution gave AB03

**Found** by a model tester, with the script `resolved_return_pays_after_key_loss`. A return was resolved by `OrgnlTxId` before its original, whose id was a `UETR`. After a key loss, a copy with only `OrgnlUETR` settled.

**Cause.** A submitter reaches a closure under another reference only through the original's payload. [An earlier fix](resolved-return-without-registered-element.md) answered AB03 without the registered element. A debtor with no registration yet, and a return with a location, had the same gap before that.

**Fix.** The answer without the registered element is CH21 again, and the closures stay. Unless one stated element is registered for each possible message type, the resolver also closes the return under a name that stands for all unreadable payments of the debtor.

**Test.** `a_return_never_pays_after_its_resolution_and_a_key_loss` failed before the fix. The earlier fix's test now expects CH21 from the resolution, and still AB03 from the later copy.

**Cost.** Such a resolution writes up to three more entries. A return of another unreadable payment of that debtor with the resolved `RtrId` gets AB03, and needs a new one.
