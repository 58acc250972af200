# `submit` waits for its timeout after its key is revoked

**Found** by a model tester, with the reproduction script `revoked_submit_waits_for_timeout`. The outcome is unknown, which is true, but comes after 60 s.

**Cause.** The reads before a message are repeated until the deadline, and only the submitter notices a revocation.

**The attempt failed.** I ended those reads at `KeyRefused`, but a look-up with a revoked key mostly times out instead, and the script still failed. Each wait would have to watch the key's status, which I did not try.

**Open.** `known_issue_a_read_before_a_message_waits_for_its_timeout_after_a_revocation` shows it.
