# A running connector ignored a restored key file

**Found by** a model tester.

**Symptom.** With its signing key in a token, a bank recreated its lost key file, and then restored the backup, as the log advised. The connector stayed unready, and streamed readable payloads as `missing_key`.

**Cause.** Reloaded keys were merged by their signing half, which both files share. Nothing read the file again while the decryption key was missing, and a read took the signing key for proof that the file was current.

**Fix.** Keys merge by both halves. The key follower reads the file twice a second while the registered secret is missing, and a read fails meanwhile, so no consumer's cursor passes such a payload.

**Test.** `restored_key_file_ends_the_key_failure` in `crates/client/src/key_follower`.
