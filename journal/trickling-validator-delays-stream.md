# One trickling validator delayed a stream by up to 30 s

**Found** by a model tester, with the script `page_reads_with_faults`. It has two causes.

## After a stall

In `trickle_after_stall`, the own validator sent one byte a second, and no block was certified for 46 s. A long poll returned the next transfer 27 s after its receipt.

**Cause.** Any partial message let the exploration interval double up to 30 s, so the expired requests at other validators were renewed late. Release 0.5.0 has the same rule, but its long poll failed every 10 s, which reset the interval.
[Extending the timeout](entry-page-on-slow-link.md) removed that reset.

**Fix.** The interval's limit follows the count of arriving copies: 1 s up to two, as without a fault, and twice as long for each further one.

**Test.** `one_trickling_validator_does_not_slow_the_retries_at_other_validators` failed before.

**Cost.** By reading, a client of a large committee may request a few more copies on a link on which responses take seconds to start. Three validators that trickle still raise the limit to 2 s, and seven to 30 s.

## Within a backlog (not fixed)

In `source_trickles`, the source of a full page trickles the next one. On a link of 8 Mbit/s, the stream paused for 18 and 25 s, and that of 0.5.0 for 27 and 34 s.

**Cause.** After a full page, the hedge is due after four times that page's read time.

**Rejected**, by reading. A hedge after 1 s would request up to f + k + 1 copies of every page on a slow link without any fault. In that script the first page, which has such copies, takes 5 to 8 s, and a later one about 2 s.
A hedge by arrival rate needs an estimate of the link's rate that the follower does not have.

**Test.** `known_issue_a_slow_source_delays_the_next_page_of_a_backlog`.
