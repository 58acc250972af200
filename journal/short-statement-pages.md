# A statement's pages shrank to one block at high latency

**Found** by a model tester who read the code, and reproduced by the test below.

**Cause.** The page's quarter of the read timeout began with the request. If finding the range and reading the first blocks took that long, all but the first of those blocks were dropped.

**Fix.** The scan gets a quarter of the time that remains when its first blocks arrive. A fixed quarter from that moment was tried first, but could push a slow request past its timeout.

**Test.** `the_time_to_find_its_range_does_not_shorten_a_page` failed before the fix.
