# A slow reading of the network's time served for too long

**Found by** a model tester's record, and a review of its checker. After packet loss had ended, one connector's timeouts ended 0.25 s early for 13 s.

**Cause.** A reading of the validators' clocks is a lower bound, which lacks its answers' transit time. The local clock replaces it only within 250 ms. A reading up to 1 s from the local clock counted as confirmed, and was renewed after 15 s.

**Fix.** A reading that trails the local clock by over 100 ms is renewed in the background after 0.5 s, and serves until then, so no payment waits. A client whose clock is 0.25 to 1 s fast now reads the clocks up to twice a second while it sends timeouts or acceptances, as one with a larger error already did.

**What remains.** The payments that are sent under such a reading still end early, if it is the [second in a row](bug-pause-shortens-timeouts.md). Adding the measured round trip would let a slow answer move the time ahead, which expires payments for good.

**Test.** `reading_that_trails_the_local_clock_is_renewed_soon_and_serves_meanwhile`. The case was seen once, and has no script for real processes.
