# A validator whose packets were lost became ready when its peers restarted

**Found by** a model tester, who attacked the first fix for lost outgoing packets.

**Cause.** The check counted the links that are up but acknowledge nothing. The link to a restarted peer is not up until that peer acknowledges a packet, which it never did.

**Fix.** A link also counts if any new packet has arrived on it in the last 1.5 s. That is shorter than the time after which a stopped peer's link is dormant, so stopped peers do not count.

**Test.** The third case of `a_validator_whose_packets_are_lost_does_not_count_itself_as_voting`. The tester's reproduction script is `unheard_ready_after_peer_restarts`.
