# A repeated `key rotate --key` reports an applied rotation as refused

**Found by** a model tester of [the fix that added the option](bug-routine-rotation-ends-open-payments.md). It is open, and changes nothing on the ledger.

**How it shows.**

1. As a member or an operator, run `pelham key generate`, and then `pelham key rotate --key KEY` with its output. That exits with 0.
2. Run the second command again without `--id`, as after a lost response, or on another machine that has a copy of the key file.

It exits with 2: `the ledger would reject this change: the key KEY is in use or revoked; generate a new one`. The key is in fact the current one, and pays. It showed in 4 of 4 repeats.
A retired or revoked key rightly gets the same text, so the caller cannot tell a success from a refusal, and is told to rotate again.

**Cause.** `rotate_key` finds an earlier entry only by `--id`. Otherwise it builds a rotation from the current key to itself, which the check before the submission refuses.

**Proposed fix.** If `--key` is the session's current key, make it the file's current key, say that it is installed, and exit with 0. Until then, pass the same `--id` to each attempt.

**Test.** None yet. `rotation_to_a_generated_key_keeps_open_payments_and_the_connector_of_another_machine` repeats the command only with `--id`.
