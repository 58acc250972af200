# The Python verifier printed forged fields as valid

**Found by** a model tester (`python_verifier_accepts_altered`).

**How it showed.** A receipt with an added `"amount": "1000000.00"`, with the amount `100.99`, or with a repeated key got exit code 0, and the first two were printed after `valid:`.

**Cause.** The verifier hashed the fields that it knew, through Python's lenient conversions, and printed the raw JSON. The format's page did not require otherwise.

**Fix.** It refuses repeated keys, checks every object against a schema of exact types (`true` is an `int` in Python), and requires the plain form of amounts,
ids and hexadecimal strings. A later format or an unreadable file exits with 2, as in `pelham verify`. `docs/integration/receipts.md` states the rule.
It cannot check an `operation`, whose encoding the page does not specify. At first it printed that, but exited with 0, so a script accepted a forged one.
It now exits with 2 and prints nothing as valid, or with 1 if the entry is a payment. A model tester also found that a malformed genesis made a true receipt "invalid"; that is exit code 2 too.

**Test.** `test_a_receipt_with_unverified_text_is_refused` and `test_an_operation_and_a_malformed_genesis_are_unverifiable`.

**Cost.** The submitter's receipt of a change needs `pelham verify`, or the deletion of that field.

A model tester then got the exit code 1 for a true receipt with a genesis of a later version, without members, or whose key is no point (`python_verifier_blames_receipt_for_genesis`). Each now gives 2, and is in the test of a malformed genesis.
