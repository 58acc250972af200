# A restart's refusal stated a possible loss as certain

**Found by** a model tester, with the script `restart_refuses_adjacent_lost_segments`. Two survivors had lost log segments 2 and 3. `restart-network` said that no disk holds a height, but with `--accept-lost-history` all validators executed it.

**Cause.** A [report](restart-with-lost-segments.md) counts the log segment after a lost one, whose records may refer to it, and the heights of a lost certificate segment.

**Fix.** The message and the manual say that the loss is unknown, and ask for a snapshot only if a validator stalls.

**Still open.** The refusal can be needless. An exact answer must read the following segments within the timeout, and combine the disks by batch and by certificate instead of by height. That was not attempted.

**Test.** `known_issue_network_restart_counts_readable_heights_after_a_lost_segment_as_lost`.
