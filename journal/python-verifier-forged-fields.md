# The Python verifier printed forged fields as valid

**Found by** a model tester (`python_verifier_accepts_altered`).

**How it showed.** A receipt with an added `"amount": "1000000.00"`, with the amount `100.99`, or with a repeated key got exit code 0, and the first two were printed after `valid:`.

**Cause.** The verifier hashed the fields that it knew, through Python's lenient conversions, and printed the raw JSON. The format's page did not require otherwise.

**Fix.** It refuses repeated keys, checks every object against a schema of exact types (`true` is an `int` in Python), and requires the plain form of amounts,
ids and hexadecimal strings. A later format or an unreadable file exits with 2, as in `pelham verify`. `docs/receipts.md` states the rule.
I first refused receipts with an `operation`, which it cannot check. That would have broken valid ones, so it prints that this field is not verified.

**Test.** `test_a_receipt_with_unverified_text_is_refused`. No cost.
