# The second of two answers in one request could win

**Found** by a model tester: a rejected payment settled in half of the cases.

**Cause.** The answers ran concurrently, and the faster look-up submitted first.

**Fix.** If a request has different decisions, their payments are selected in order, and each payment gets its first decision. After a failed selection the later answers are not sent, because it may have named their payments. Equal answers do not wait for each other.

**Test.** `the_first_of_two_answers_in_one_request_counts`.
