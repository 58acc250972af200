# A path that dropped large packets stalled settlement

**Found by** a model tester, on 13 real validators whose path dropped UDP packets above 1,420 bytes.

**Symptom.** 18 of 19 transfers had no outcome within 10 s. The links never fell back to small packets.

**Cause.** The detector compared the length of a lost *fragment* with the small packet size. Votes and shares are each below it, so full packets of them never counted, and repeats packed them into full packets again.
The existing test used one large message.

**Fix.** The detector gets the length of the packet.

**Test.** `link_shrinks_its_packets_when_the_path_drops_full_packets_of_small_messages`, which failed before. With the tester's reproduction script, `path_mtu_black_hole_stalls_settlement`, 32 of 32 transfers settle.

That fix made the detector worse on other paths: see `path-mtu-medium-packets.md`.
