# One unreadable object blocked every restoration pass

**Found by** a model tester, as a lead from the code. With one object in an offline storage class of the loopback S3 server, eleven passes in a row failed with that object's error.

**Cause.** The read limiter took the refusal for an outage, and refused all reads for 500 ms. So the pass failed at the next intact segment, and its retry started before the lost one again.

**Fix.** After a failed read, the backend requests an absent key beside the object. If the archive answers that it is not found, the limiter does not count the failure.

**Test.** `offline_object_fails_no_read_of_another_and_blocks_no_pass` fails without the fix.

**Wrong guess.** That the pass misclassifies the error. `unreadable_objects_of_any_series_block_no_pass` passed before the fix, because the archive in memory has no limiter.
The tests' small limits also hid the bug: with them a retry succeeded.

**Cost.** One more request for each failed read, within the same timeout.
