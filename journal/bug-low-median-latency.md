# Lying standbys kept a small bank's median latency too low

**Found by** a run of the router's model with the timing of 120 machines under attack. The existing test against liars has a tick of 60 ms, with which a new router's guess of the latency is about right.

**How it showed.** A bank's own gateway and a quarter of the others drop bundles and ask for every awaited one. 10 to 14% of its bundles took over 2 s, the p99 was 6.5 s, and it sent 0.8 to 1 copy for each bundle, for the whole run.

**Cause.** The median latency omits late bundles that standbys have asked for. A new router expects 440 ms, and a transfer took 690, so every bundle was late. The liars asked for all, so none ever entered the median.
Each counted as a failure of its honest primary and confirmed the liars' requests, and the copies used up the budget. An attack that starts in a calm network leaves the median just as low.

**Fix.** After 8 consecutive late bundles, a late one enters the median if at most half of its standbys have asked for it.

Cells are the share of bundles over 2 s, in 100 to 200 seeds. The rule was chosen on those seeds.

| a late, requested bundle enters the median | liars at 5, 50 and 250 transfers/s | gateways that send only heartbeats, 50/s |
| --- | --- | --- |
| never, as before | 14.3, 10.0, 12.7% | 0.024% |
| if at most half of the standbys asked | 1.2, 0.3, 0.7% | **0.173%**: those never ask, so real losses raise the median |
| after 4 consecutive late ones | 0.4, 0.1, 0.2% | not measured; it failed the tests of congestion and of lost bundles |
| **both, after 8** | **1.6, 0.4, 0.8%** | **0.026%** |

**Wrong guess.** I first blamed the choice of a copy's gateway, because the liars got most copies. Choosing among all standbys, or the least eager ones, gave 12 to 26%.

**Test.** `false_requests_do_not_make_every_bundle_of_a_slow_network_look_lost`. No strategy of `pelham-bench` sends false requests, so this has not run on real processes.
