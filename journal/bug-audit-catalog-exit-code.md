# The audit reported two damaged catalogs as a wrong argument

**Found by** a model tester, who damaged `archive.catalog` and its copy. `pelham audit` exited with 2 and printed no verdict, although damage has code 1. With one damaged copy it passes.

**Cause.** The command reads the catalog before it starts the audit, and returned every error of that step as a usage error.

**Fix.** Data loss in that step gives `invalid ledger`. A later format version or a missing permission still has code 2.

**Test.** `audit_reports_two_damaged_catalogs_as_an_invalid_ledger` fails without the fix. The tester's script and its control pass on real processes.
