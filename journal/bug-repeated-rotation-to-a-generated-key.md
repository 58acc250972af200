# A repeated `key rotate --key` reports an applied rotation as refused

**Found by** a model tester of [the fix that added the option](bug-routine-rotation-ends-open-payments.md). It changed nothing on the ledger.

**How it shows.**

1. As a member or an operator, run `pelham key generate`, and then `pelham key rotate --key KEY` with its output. That exits with 0.
2. Run the second command again without `--id`, as after a lost response, or on another machine that has a copy of the key file.

It exits with 2: `the ledger would reject this change: the key KEY is in use or revoked; generate a new one`. The key is in fact the current one, and pays. It showed in 4 of 4 repeats.
A retired or revoked key rightly gets the same text, so the caller cannot tell a success from a refusal, and is told to rotate again.

**Cause.** `rotate_key` found an earlier entry only by `--id`. Otherwise it built a rotation from the current key to itself, which the check before the submission refuses.

**Fix.** If `--key` is the only key of the file that the ledger accepts, with its encryption key, the command makes it the file's current key and reports `applied` with that key's height. It first waits for the key leases, as the rotation does.
`--signing-key` with an installed key is still refused, because its caller expects a new key.

**Test.** `repeated_rotation_to_a_generated_key_succeeds_until_that_key_is_replaced`.
