# The Python verifier accepted a receipt that is an array

**Found by** a model tester. A JSON array of name and value pairs, with an altered `entry` before the real one, was valid for `verify_receipt.py` and invalid for `pelham verify`.

**Cause.** `dict()` converts such an array, and keeps the last of repeated names. The check for repeated keys sees only objects.

**Fix.** A document must be an object.

**Test.** `test_a_receipt_with_unverified_text_is_refused`.
