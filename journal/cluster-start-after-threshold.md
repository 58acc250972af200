# `cluster start` failed on a healthy cluster

**Found by** a model tester, after raising a local cluster's operator threshold to 2.

**Symptom.** `start` exited with 1 after 60 s, while all validators were ready.

**Cause.** Each start submitted the opening balances again, under one key that no longer had the authority.

**Fix.** It looks them up, and submits only those that have not settled. A marker file would not cover existing clusters.

**Test.** `cluster_starts_after_the_operator_threshold_was_raised`, which failed before. The tester's reproduction script, `cluster_start_reports_failure`, passes.
