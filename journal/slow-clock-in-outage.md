# A slow local clock expired a transfer at the end of an outage

**Found by** a model tester, with the reproduction script `slow_clock_expires_after_outage`. A client that was an hour slow submitted 10 s before an outage of 10.5 minutes ended, and got `expired`.

**Cause.** The lifetime counted from the later of the local clock and the newest header. In an outage both can be old, and the ledger's time then jumps to the validators' clocks.

**Fix.** The client also asks for those clocks, with the new request `Clock`. One answer suffices if it and the header agree with the local clock. Otherwise it takes the median of 2f + 1, which no Byzantine validator can
move past an honest clock. Waiting for a new block instead would not work: the first blocks after an outage have timestamps from before it. Nor would asking only when the header disagrees with the local clock,
which can be slow by just the length of the outage.

**Tests.** `gateway/tests/service/clocks.rs`.

**Cost.** One small read before a client's first bundle, beside that of the configuration.
