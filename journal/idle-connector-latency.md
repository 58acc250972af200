# An idle connector's payment missed 2 s on long links

**Found by** a model tester, with the reproduction script `idle_connector_misses_deadline`, in the fixes for [uncertified configurations](uncertified-configuration.md) and [late repeats](start-height-fallback.md). No release had it.
With a round trip of 150 ms and f + k validators paused, a payment every 6 s took 1.9 to 2.8 s, against 0.8 to 1.0 s in 0.3.0.

**Cause.** The connector polled only when requests arrived. After a pause, a payment waited in sequence for new connections, a poll, the configuration and a header.

**Fix.** The connector polls every 2.5 to 3 s, which also keeps its connections open. The start height accepts that poll, and so takes one round trip. It may be older than before,
which no longer matters: [markers](overlapping-submissions.md) decide for every entry above it.

**Test.** `an_idle_connector_keeps_polling`; the script now measures 0.9 to 1.1 s, on a busy machine.

**Cost.** f + k + 1 header reads and one of the configuration every 2.5 s for each connector: about 20 reads a second at each of 120 validators.
