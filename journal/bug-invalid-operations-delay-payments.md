# Invalid key rotations delayed every bank's payments

**Found by** a model tester.

**How it showed.** With 15,000 accounts, 16 members sent about 30 invalid rotations a second. An honest bank's payments took up to 5.5 s instead of 0.1 s.

**Cause.** An operation weighs as much as 273 transfers, but each copied the configuration before any check. One with an encryption key copied it twice, encoded it and sorted all keys.

**Fix.** `check_member_operation` makes the checks of every operation that a member may send before the copy. A valid one copies and encodes the configuration once. No outcome changes.

**Result.** On a busy machine, the old release build rejected 28 operations a second, with an honest median of 0.80 s and a maximum of 2.2 s. A debug build with the fix rejected 290 and 490 a second, with medians of 0.28 and 0.12 s, and maximums of 0.92 and 0.27 s.
A third run, whose cores also ran two test suites, had a median of 0.10 s and one stall of 3.6 s, which was not traced.

**Test.** `invalid_operation_of_a_member_does_not_copy_the_configuration` counts allocations.

Valid rotations had [a later fix](bug-rotations-copy-the-configuration.md).
