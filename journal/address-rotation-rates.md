# The two ends of a link rotate addresses at different rates

This supersedes the open part of [the first fix](two-addresses-flap.md).

**Problem.** A link works only while both ends send to a reachable address. After both had restarted, each tried the other's addresses for 1 s in turn, and they could stay out of phase.

| option | result |
| --- | --- |
| a coin toss each second | tried earlier: 4 to 17 s, with no bound |
| the higher index tries each address for 2 s | not built: with three addresses its period of 6 s is a multiple of the other end's, and a pair is never tried |
| the same, with one more second in each period | chosen: 5 s against 2 s for two addresses, so every pair is tried within 10 s, and within 21 s for three |

These bounds come from the selector's test, at every phase. No link was timed. Names with two and five, or four and three addresses have periods with a common factor, and can still miss a pair.
If the first address is unreachable, the higher index takes 1 s longer to leave it.
