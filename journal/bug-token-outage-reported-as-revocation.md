# A token outage was reported as a revocation

**Found by** a model tester of [the fix for deleted retired keys](bug-deleted-retired-key-hides-a-revocation.md), which caused it. No release has it.

**How it showed.** A member had a key from `key generate --signing-key file` that was not installed. While its token was away, `balance` and `transfer` exited with 2 and "revoked, or has not been added". Before that fix they exited with 3.

**Cause.** A command whose token cannot sign tries a pending key, and did so with `ClientKeys::rotate`. That marked the token's key as retired, and a retired key that cannot sign counts as refused.

**Fix.** The command exchanges the two keys, so the token's key is pending and stays undecided.

**Test.** `token_outage_is_no_revocation_beside_an_uninstalled_key`.
