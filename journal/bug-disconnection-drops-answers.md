# A disconnection dropped half of a list of answers

**Found** in a design review, and reproduced by a model tester with 5,000 acceptances.

**Cause.** Only the routes of payments and messages outlived their callers.

**Fix.** Answers, cancellations, resolutions, funding and approvals now do too, with their permits. A control does not, because its caller may have moved on.

**Test.** `the_answers_of_a_disconnected_caller_are_all_sent`.
