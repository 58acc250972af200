# Connectors that started together generated different tokens

**Found by** a model tester, in 3 to 9 of 60 starts of three connectors without a token file.

**Symptom.** One connector answered 401 to the token in the file for as long as it ran.

**Cause.** Each tested for the file, and then replaced it by a rename.

**Fix.** The rename never replaces a file, and each connector reads whatever won.

**Test.** `concurrent_starts_all_use_the_token_in_the_file`, which failed before. The tester's reproduction script, `connectors_generate_different_tokens`, passes.
