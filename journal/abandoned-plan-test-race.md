# A restart test assumed chunks that no rule requires

**How it showed.** `network_restart_continues_above_an_abandoned_plan` failed once, at a load average of 350. Four validators kept repairing chunks, and stayed unready.

**Cause.** The test wipes three disks and leaves a fourth absent, so the funding's payloads need the chunks of both validators 4 and 5. It killed those at once, and the log shows that validator 5
had missed three batches. The absent disk may hold them, so waiting is correct.

**Fix.** The test first waits until both hold their chunks. Its faults and assertions are unchanged.
