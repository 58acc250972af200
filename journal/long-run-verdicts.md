# The long run judges itself

Extends [the long run](long-run.md), which needed a fault file and a reader of its plot, and had no archive outage.

| question | choice | rejected |
| --- | --- | --- |
| the trend | the medians of two windows without faults | a regression over the run, which the recoveries in its middle dominate |
| memory | each validator by itself, of which one is never restarted | the median of all: a restart resets a leak |
| the outage | a regular file is exchanged for the archive's directory | permissions, which root ignores; a rename, after which the validator could create the directory again |
| the disk | an estimate and a refusal at the start | a full disk in the 50th minute |

**The first trial**, 5 minutes at 2,000/s with a `max_hot_bytes` of 32 MiB on a busy machine, lost nothing. All 7 restarts became ready, and the data directories peaked at 50 MB in the outage and ended at 27 MB.
It judged two trends broken:

- Memory rose from 134 to 426 MB. That of the validator without a restart was level from 330,000 transfers on, so the early window had seen the caches fill. The verdict is now `unknown` unless 3 million transfers precede that window.
- The median second's p99 rose from 393 to 524 ms, and 14 seconds had a p99 above 2 s, with fsyncs of 130 to 640 ms. Other programs were loading that disk; the cause was not isolated. The rule was left as it is, so the run needs a quiet machine.

**The second trial**, 200 s at 1,500/s on a busier machine and after [the redesign of repair](one-scrubber-one-fetcher.md), broke no verdict. The median second's p99 went from 557 to 655 ms, 518 transfers took over 2 s, and memory was `unknown`.

**Half an hour at 30,000/s** on e25759ed had 54 million transfers, a p99 of 318 ms, and a step from 1,299 to 1,946 MB after a lost disk. [The manual](../docs/internals/long-run.md#the-last-run) has a later hour. It is the first run that judged memory, and that verdict was broken. Each validator's memory in MB:

| second | 0: killed | 1: wiped at 360, power loss at 1,368 | 2: power loss at 576, wiped at 936 | 3: never restarted |
| --- | --- | --- | --- | --- |
| 240 | 1,263 | 1,198 | 1,211 | 1,051 |
| 600 | 1,351 | 2,015 | 949 | 1,392 |
| 1,080 | 1,536 | 2,245 | 1,911 | 1,536 |
| 1,320 | 1,598 | 2,234 | 1,997 | 1,428 |
| 1,800 | 1,221 | 1,423 | 1,937 | 1,435 |

A process that has recovered a lost disk keeps 500 to 800 MB more until it restarts, and then grows no further. We have not found whether the allocator or a cache holds that.
The descriptors of validators 1 and 2 grew by about one every 4 s, from before any fault, and a restart did not lower them. Only those two run with the emulation of power losses, which is our guess at the cause. The rule was left as it is.
