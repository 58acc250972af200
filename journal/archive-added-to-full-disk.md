# An archive could not be added to a full disk

**Found by** a model tester, with the reproduction script `archive_added_to_full_disk`.

**Cause.** A move needs space for the catalog before it frees any. The reserve for that was created only with `archive_url`.

**Fix.** Every validator keeps the reserve. A disk that an earlier release has filled without an archive still needs 16 KiB from the operator.

**Test.** `validator_without_an_archive_reserves_the_space_for_a_catalog` fails without the fix. The script and its control pass.

**Cost.** 64 KiB.
