# A backfill on a slow link downloaded several copies, and starved an observer

**Found by** model testers. A backfill received up to 5.6 times its data, junk delayed a request by 4 MiB, and an empty observer behind 3 Mbit/s fell 1,000 heights behind until its backfill had ended.

**Cause.** The window counted requests, and each could ask for 2 MB. On a slow link all were overdue after 0.2 s, and were repeated until f + k + 1 slow responses proved saturation. An observer has no such measurement at all.

**Fix.** A [byte window](../docs/internals/network.md#catch-up-on-a-slow-link) limits the expected size of the requests, which the headers' entry counts give. It follows the time from a response's first byte to its last.
A response that is arriving is not repeated for 1 s, and saturation extends no timeout far beyond the expected size.

| option | why not |
| --- | --- |
| a window that follows the whole latency | a distant peer or a read from the archive would shrink it, as in [the reverted attempt](slow-link-catch-up.md) |
| longer timeouts after late responses | the queue on the link stays, and an observer's new heights wait in it |
| short probes of f + k + 1 peers | an observer cannot cancel a request on its shared connection |

| 6 validators, one run each on a loaded machine | before | after |
| --- | --- | --- |
| snapshot of 200,000 ids, 10 Mbit/s | 8.3 MB, 7.4 s | 3.9 MB, 3.6 s |
| its backfill | 16.3 MB, 14.7 s | 10.5 MB, 11.0 s |
| observer with 100,000 entries, 3 Mbit/s, until its backfill has ended | 27.6 MB, 75 s | 8.9 MB, 31 s |
| its median lag meanwhile | 630 heights | 15 heights |
| snapshot and backfill of 500,000 entries, 5 Gbit/s, two runs | 2.7 and 3.6 s | 3.3 and 4.4 s |
| a model of the transport, 31 validators | 5.6 times the data | 1.003 times |

**Wrong guess.** My first limit on an extension included the window, and junk still delayed a request by 2.6 MB.

**Tests.** `backfill_over_a_slow_link_downloads_few_copies` and `junk_delays_a_backfill_request_on_a_slow_link_only_briefly` replace two expected failures. `slow_peers_behind_a_fast_link_do_not_shrink_a_backfills_requests` guards against the first option.

**Cost.** The window takes about 12 round trips to open, and the short backfill on a fast link above took about 0.7 s longer. A trickling peer delays a request by 1 s instead of 0.2 s, or by up to 8 s if that request exceeds the window. Junk still takes its share of the link until it ends.
