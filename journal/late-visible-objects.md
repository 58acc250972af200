# No segment moved to an archive that shows new objects late

**Found by** a model tester, with a proxy that answered 404 for 0.5 s after each write. There was no script.

**Cause.** The absence of a new object counted as an object with other content. So each attempt drew a new generation, left another copy, and failed in the same way.

**Fix.** That absence is an outage. The attempt still writes the other parts, and the next one finds them all under the same generation. The list of generations gets no duplicate either.

**Test.** `objects_that_become_visible_late_move_once`, which fails without the fix.

**Cost.** Such an archive gets one segment for each retry, which is at most every 10 s.
