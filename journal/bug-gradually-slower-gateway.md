# A gateway that slowed down gradually kept its small bank

**Found by** a test: `gateway_that_slows_down_gradually_is_replaced` failed after an unrelated change. Without split rounds, and with 60 seeds, the unchanged router failed it too.

**How it showed.** In the router's model, the primary delays each bundle by a tenth of the elapsed time. The bank's p99 was 2,590 ms after 20 s, where an honest primary gives 890.

**Cause.** A bundle is a failure of its primary only if it is late by the client's median latency. A client's only primary sets that median. The standbys did ask, but for timely bundles, so they lost their credibility.

**Fix.** A gateway ranks below its equals while most standbys have asked for over 60% of its recent bundles. Standbys compare a bundle with other batches, not with the median. The p99 is then 1,490 ms.

**Cost.** Standbys that lie together can now make a client leave an honest primary. In the model, a bank with 250 transfers/s then has 0.28% of late bundles instead of 0.06%. The other five cases against liars are no worse.

**Test.** `small_bank_leaves_a_gateway_that_raises_its_median_latency_step_by_step`. It has not run on real processes: `slow-gateway` has a fixed delay.
