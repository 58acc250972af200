# Copies of late uploads prolonged a large bank's backlog

**Found by** a model tester, with the script `copies_keep_uplink_saturated`: an uplink that is 86% used falls to a tenth of its rate for 2 s. 22 to 30 s later the bank's p99 was still 2.2 to 5.0 s.

**What remained.** Since the [upload window](upload-window.md), that script passes (p99 459 ms, 105 copies), but partly because with 13 validators the bank falls back on its own, whose traffic the script does not limit.
With 31 validators, the p99 was above 2 s for 22 s, where the spare capacity carries the backlog in 10. The router's model of a shared link showed the same.

**Causes.**

- Connections share a saturated link unevenly, so a later upload overtakes an earlier one, which then looks lost. The window limited all uploads together, but not the copies' share of them. Copies took 7 to 9% of the link, which is half of its spare capacity.
- An acknowledged bundle whose timer had restarted failed over when a later upload to its gateway was overdue.

**Fix.** While the link is saturated, copies of unacknowledged uploads get 1/32 of the acknowledged weight. A failover needs the bundle's own upload to be unacknowledged.

The signs of saturation are a full window and a slow *median* acknowledgement, which a minority of gateways cannot cause. So on any other link, a primary that does not read is replaced as fast as before.
An unconditional share, as in the tester's patch, was rejected by estimate: gateways that leave a third of their uploads unread would need 9% of the load.

Cells are the model's time until the last bundle over 2 s and over 1 s, as multiples of the time that the spare capacity needs, and the copies. They are ranges over six disturbances of a link that is 84 to 86% used.

| a link counts as saturated | over 2 s | over 1 s | copies |
| --- | --- | --- | --- |
| never, as before | 1.5-2.8 | 2.0-3.1 | 134-210 |
| for 4 horizons after a sign | 1.4-1.7 | 1.6-4.2 | 55-164 |
| for 12 | 1.4-1.7 | 1.6-3.8 | 52-140 |
| **for four times the signs' duration, up to 24, and not once it is idle** | **1.4-1.7** | **1.6-2.9** | **52-97** |

A fixed memory would also hold back the unread bundles of a short burst on a fast link, for seconds. A share of 1/16 was no better than none in one of two runs.

**On real processes** the script now ends with a p99 of 254 ms and 20 copies, and its control with 264 ms and 10. With 31 validators the p99 fell below 2 s after 16 s instead of 22. Those are single runs on a busy machine, and both had later stalls of all banks.

With [near gateways](near-gateways.md), and an uplink that the bank shares with its validator, single runs gave these times until a p99 under 2 s:

| interface | validators; use of the uplink | recovery, s | the spare capacity's time, s |
| --- | --- | --- | --- |
| library | 19; 80% | 4 (10 before) | 7 |
| pacs.008 | 16; 76% | 8 | 5.5 |
| two phases, until final | 16; 82% | 6 | 8 |

When the validator's downlink shared the limit too (85% used), recovery took 12 s against 9, with or without this fix. The link then stayed saturated by the mesh's repeats and by chunk repair, which this fix does not touch.

**Cost.** On a link that stays too slow, the model settles 89 to 90% of the capacity instead of 83 to 86%, but a bundle on a starved connection waits longer: the p99 of the admitted ones is 4.0 to 5.5 s instead of 2.6 to 3.3.
At 90% use, recovery still takes 2.4 times the least time.

**Open.** The share does not cover copies of *acknowledged* bundles, because those are the defense against gateways that drop them. If standbys ask for slow batches, such copies reach a quarter of the load on a saturated link, in the model and [on 120 machines](near-gateways.md#what-stands-in-the-way):
`known_issue_copies_of_acknowledged_bundles_take_a_large_share_of_a_saturated_uplink`. Pausing them too would let liars delay a dropped bundle by up to 2 s more.

**Tests.** `backlog_of_a_slow_period_drains_at_the_spare_capacity` and `an_acknowledged_bundle_does_not_fail_over_with_a_later_one` fail without the fix.
`unread_bundles_of_a_burst_are_copied_soon_after_it_has_left_the_uplink` guards the defense: 1,480 ms, against 1,650 before.
