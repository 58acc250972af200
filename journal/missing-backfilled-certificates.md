# A missing file of backfilled certificates was never noticed

**Found by** a model tester reading `find_certificate`.

**Cause.** An absent certificate is normal, and a missing file is created empty. Old receipts then needed longer and longer header chains, and failed beyond 16,384 heights.

**Fix.** The records now count the backfilled certificates. A start reports a file that is too short for that count, and a pass fetches each height whose certificate was counted and is gone.
A second model tester showed, with the script `archive_hides_missing_backfilled_certificates`, that the check was skipped once the backfill's segments had been ended for an archive. A start now verifies their lengths.

**Not covered.** Certificates that a validator never had, as after a rebuild during which no peer answered, are still not fetched later. Such reads fail with `use another validator`.
Starting a pass for them was rejected: if no peer has a certificate nearby either, one read would leave every validator unready.

**Test.** `missing_file_of_backfilled_certificates_is_restored` and `truncated_or_missing_certificates_of_an_ended_backfill_are_found_at_the_start` fail without the fix.

**Cost.** A pass reads one more record for each backfilled height without a certificate.
