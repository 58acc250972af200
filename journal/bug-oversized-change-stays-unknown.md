# A change of over 128 KiB stayed `unknown`

**Found by** two model testers.

**How it showed.** `directory change --add` with 3,000 banks waited for its whole timeout on a healthy network, and exited with 3 at every repeat. `--proposal` signed it without a warning.

**Cause.** Only the gateways checked `Operation::MAX_BYTES`, and a client cannot trust their refusals.

**Fix.** `check_action`, which precedes each proposal and submission, refuses it with its size and the limit. A list of members is exempt, because it is sent in parts.

**Test.** `change_above_the_size_limit_is_refused_with_that_limit`.
