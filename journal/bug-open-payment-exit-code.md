# `cancel` and `accept` exited with 1 for an open payment

**Found** by a model tester. Code 1 means that a payment has ended unpaid, and these settled later.

**Cause.** The commands compared the outcome only with the one that they asked for.

**Fix.** An open payment has code 4, also in the Python example. An answer to a payment that takes none is a usage error.

**Test.** `an_open_payment_is_reported_as_open_only_while_a_read_shows_it`.
