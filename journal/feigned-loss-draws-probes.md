# Cut-offs limited a link's packets, and a peer drew probes

**Found by** CI, where `peers_that_feign_loss_draw_bounded_traffic` failed. The fix of `path-mtu-medium-packets.md` had caused it.

**Symptom.** The test has no clock or thread, only fresh seeds. Its first case failed for none of 4,000 seeds on 0.3.0, and for 1,060 after that fix: a peer drew up to 707 KB/s and 317 packets a second, against 503 and 53.

**Cause.** There were two.

- A cut-off usually loses the largest packet so far, and no packet of that size need ever be acknowledged later. So any six cut-offs looked like a black hole, on honest links too.
- A probe has the route's full size, and was charged to nothing. Each new limit also sent one at once, so a peer could repeat that.

**Fix.** While packets above the least size arrive, an acknowledgement that also skips such a smaller packet is an eighth of the evidence. It still counts, because a path can have both a black hole and heavy loss. Probes take at most 30 KB/s of a link, across limits.

**Tests.** `cut_offs_do_not_limit_the_packet_size` and `peer_that_acknowledges_only_probes_and_small_packets_draws_few_probes` (35 probes in 10 s) failed before. The test that CI ran is unchanged.
Its first case then failed for 2 of 100,000 seeds, probably where the peer happens to skip exactly what a black hole would, and with the final rule for none of 20,000. A peer that imitates a black hole can always get small packets, as in 0.3.0, but no more bytes.

My first version discounted such acknowledgements even if only the smallest packets arrived. At 70% loss that took the detection from a median of 4 s to 10 s, and
`link_shrinks_its_packets_when_a_lossy_path_drops_large_ones` failed in 1% of its runs, which 200 runs had not shown.

**Cost.** Under heavy loss, a path that drops only the larger of the large packets takes up to 48 acknowledgements to detect. On a route of 65,000 bytes a limit is probed every 2 s at most.

## Another test that failed by chance

`peer_that_is_only_late_gets_few_repeats` failed in 37 of 1,000 runs, on 0.3.0 too. The test was wrong: it allowed 5 heartbeats in a second, but their interval is drawn from 125 to 342 ms, on purpose.
It now counts both kinds of packet. It allows no repeat, where it had allowed one or two in most runs, and no two heartbeats within 125 ms.

A second model reviewer found that replacement stricter on repeats, but **weaker on heartbeats**: it passed 8 a second, where the old test allowed 5. The test now runs 50 times, keeps both assertions in each, and allows 5 a second over all.
In 200 runs it counted 210 to 232 of the permitted 250.
A third model reviewer noted that the first test allowed 5 in each run, where 5 is now the mean of 50. It accepted that, because the interval is random on purpose.
