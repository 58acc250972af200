# A hung archive read held up other reads

**Found by** a model tester, by reading. It was not reproduced on real processes.

**Symptom and cause.** A read holds its member's lock and one of four job permits of its class until it is charged. One that waited for a silent archive held both for 3 s or more, so that member's other reads waited, and four such reads stopped the class.

**Fix.** A job gives up both after 500 ms. It is still charged at its end, and the archive limits its own readers to 16.

**Test.** `blocked_jobs_hold_up_neither_their_member_nor_the_class`, which failed before.
