# Equal serial sequences of messages got AM05 in one run and ACSC in another

**Found** by a model tester, with different registered elements for the two message types.

**Reproduction.** 469 random sequences of six messages with overlapping references ran four times each, and four sequences differed between runs.
In no run did two settlements match under the documented rules for duplicates, did an ACSC name a payment that its message does not match, or did a repeated message change between ACSC and RJCT.

**Cause.** A transaction whose transfer id is in use gets its conflict from the existing entry, and the client then stops sending its bundle. So its guards may or may not commit.
A later transaction that shares a `UETR` or a content id only with that refused one gets AM05 if they did, and otherwise settles as a first payment.
Under load, the guard of 5 in 480 refused transactions had an entry, and exactly their 5 successors got AM05.

**Not fixed.** Waiting for the guards would make the needless refusal certain. Avoiding them needs a look-up before every payment, or another execution rule. The documented rule, new references after AM05, avoids the case.

**Test.** `known_issue_a_refused_transaction_may_use_up_its_other_references`, which writes the guard's record itself.
