# The backlog of a stall counts as a burst

**Found by** a model tester. It is open, and release 0.3.0 has it too.

**How it shows.** A bank with a limit of 200 transfers a second sent 190. After a network-wide stall of 10 s, its transfers took up to 8 s for minutes. Every answer was right, and other banks were not affected.

**Cause.** The backlog is sealed at once, and charged to a bucket that holds one second. The spare 10 a second repay that slowly.

**Considered, not built.** A gateway could grant each limited bank the tokens of a round that lasted over 2 s. But it cannot tell a stall from its own pause, after which it
[charges nothing for the catch-up](catch-up-charges-rate-limit.md), so every victim of a rotating attack would let flooding banks exceed their limits. That needs a way to tell the two apart, and the flood benchmarks.

**Test.** `known_issue_backlog_of_a_stall_counts_as_a_burst` is expected to fail. The tester's reproduction script is `stall_charges_rate_limit`.
