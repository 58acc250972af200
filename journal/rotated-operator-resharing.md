# An operator that had rotated its key could not reshare

**Found by** a model tester.

**How it showed.** After `key rotate --proposal`, `committee activate` always failed with "only 0 validators sent a valid key offer".

**Cause.** The coordinator authenticated with the first key of the file. A rotation by proposal never reorders the file, so that was the revoked key.

**Fix.** It uses the key of the file that the certified configuration lists as current, as `approve` does.

**Test.** `operator_reshares_after_a_proposal_has_rotated_its_key`. The tester's reproduction script is `rotated_operator_cannot_activate`.
