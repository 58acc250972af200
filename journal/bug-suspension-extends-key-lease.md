# A suspended machine kept its key lease

**Found by** a model review of `key-lease.md`. It was not reproduced on a suspended machine, because a test cannot suspend its host.

**Symptom.** After a suspension, a client could encrypt a new payload to a key whose revocation had been reported as `applied` meanwhile, and take an old poll as proof of a read's freshness.

**Cause.** The age of a poll came from the monotonic clock, which stops in a suspension.

**Fix.** Polls, nonces that replace a poll, and readings of the validators' clocks have a `Stopwatch`, whose age is the greater of those by the monotonic clock and the wall clock. A step forward costs one poll.
`CLOCK_BOOTTIME` was proposed, but it exists only on Linux, and misses a pause of a virtual machine whose wall clock the host corrects.

**What remains.** Until the revoking command reports `applied`, a client can still use the old key. Closing that needs a poll for each bundle, and even then a revocation can be certified between the poll and the send.
A machine on which neither clock shows a pause cannot know of it.

**Tests.** `poll_and_nonce_from_before_a_suspension_are_not_recent` in `crates/client/src/read/poll.rs`, and `time_from_before_a_missed_reset_or_a_suspension_decides_nothing`.
