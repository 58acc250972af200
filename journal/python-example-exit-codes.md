# The Python example reported settled payments as rejected

**Found by** a model tester (`python_example_rejects_settled`).

**How it showed.** `settle_payment.py` exited with 1 for a settled payment if its receipt could not be saved, or if a retry met a connector with a new token.
After a conflict it saved the other transfer's receipt.

**Cause.** 1 was both "rejected" and the default for everything else, and a refusal of one attempt was taken for the payment's outcome.

**Fix.** Only 200, 409, 422 and 423 carry an outcome. A refusal of the first attempt exits with 2. After any earlier attempt it is `unknown`, and every other status is retried.
The outcome is printed before the receipt is saved, and a failure of either exits with 3.

**Tests.** `test_only_a_rejection_exits_with_1` and `test_a_refusal_after_an_unknown_attempt_is_unknown`. No cost.
