# A signing key left its token, or never entered it

**Found by** a model tester, in two ways. After either, a copy of the key file could pay.

- `key generate` put the new key in the file, if an unused generated key from before the move into the token was still there. It took the last pending key for the one in use.
- `key rotate --signing-key URI --id ID` printed `applied` if a rotation within the file had used that id. It took any rotation for a repeat.

**Fix.** `key generate` reads no ledger, and the file does not record whether a pending key is older than the current one. So it uses a token if any key that may be in use is in one. A rotation is a repeat only if its key is at the requested location, and otherwise a conflict.

**Test.** `key_is_in_the_file_only_on_request`.
