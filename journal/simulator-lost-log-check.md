# The simulator compared only the number of intact logs

**Found by** a model reviewer. After a network restart, the check compared the plan's count of intact logs with the number of logs that could be intact. A lost log in place of an intact one passed, and no planted bug showed that the check could fail.

**Fix.** The plan names the validators, and the run fails at once if one of them has lost its log.

**Test.** The planted bug `swapped-intact-log` keeps the count, so only the new check can catch it.
