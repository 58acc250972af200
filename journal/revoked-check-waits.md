# `submit --check` waited for its timeout after a revocation

**Found** by a model that reviewed [the same fix for `submit`](revoked-submit-waits.md). It takes two or more inputs, because only then does `--check` read the registered element.

**Cause.** `--check` built its own `Settler`, which nothing cancelled.

**Fix.** `Session::build_settler` makes every settler of a command, and cancels it once the validators refuse the key. No other command built its own. The connector and `watch` wait for the refusal themselves.

**Tests.** `submit_check_ends_before_its_timeout_after_a_revocation` failed before. It and the test of `submit` now wait for a refused read, require the note, and allow 15 s, as the earlier expected failure did.

**Cost.** None.
