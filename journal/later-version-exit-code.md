# A later release's file gave exit code 1, and an invalid ledger

**Found by** a model tester, with the reproduction script `later_version_exit_code`.

**Cause.** `UnsupportedVersion` reached the last arm of both commands' matches.

**Fix.** `pelham audit` and `pelham validator run` exit with 2. The audit now reads `owner` too, and an I/O error that is no damage, such as a missing permission, is no verdict either.

**Test.** `file_of_a_later_release_is_refused_with_exit_code_2` fails without the fix. The script and its control pass.

**Cost.** None.
