# A replaced client key was locked out once all validators had rotated their keys

**Found by** a model tester, with the reproduction script `replaced_key_locked_out_after_validator_rotations`, in the fix for [the searches for the current key](competing-key-searches.md). No release had it.

**Cause.** After `member replace-key`, the key file still names the old key first. Every handshake ended with a mismatch of the validator's key, before any refusal, and only a current client key can read the new validator keys.
The new search started only after refusals. The old one had tried the other keys after 1 s in any case, and I took that for a workaround for moved addresses only.

**Fix.** A mismatch that the discovery cannot resolve also starts the search. It is no evidence against a key.

**Test.** `a_replaced_key_is_found_after_every_validator_has_rotated_its_keys`, which failed before. **Cost.** None.
