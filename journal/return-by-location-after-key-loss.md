# After a key loss, a return by location skipped the checks of its original

**Found** by a model tester, with the script `lost_key_returns_a_return`. A pacs.004 settled whose location was that of a return, and so did one whose `OrgnlUETR` was another payment's. Release 0.3.0 has the bug.

**Cause.** A location selected an unreadable entry whatever else was stated, and an entry without references counted as no return.

**Fix.** The stated `UETR`, or else the `TxId`, must be the entry's id or the id of one of its guards, which needs no key. A return's id is a version 5 UUID, so a pacs.004 accepts such an id only if it states a guard or the text from which the id follows. The answer is otherwise PDNG, not AG09: a reused `TxId` has no guard under its own id, so a mismatch is not proven.

**Test.** `a_return_by_location_needs_a_reference_of_its_unreadable_original` failed before the fix.

**Cost.** An unreadable payment whose id follows from a text can no longer be returned by its location or UUID alone.
