# A payment file on a slow uplink ended `unknown`

**Found** by a model tester, with the reproduction script `slow_uplink_file_times_out`: rows of 2 KB that take 24 s at the uplink's rate missed the timeout of 60 s. Release 0.3.0 has it too.

**Causes.** A write that took 5 s closed its connection, which discarded the partial upload. Queued copies were uploaded even after their bundle had finished. And standbys ask for a bundle that is still uploading.

**Fix**, of the first two. A connection's queue holds weak references, and skips the messages of finished bundles. The write timeout restarts while the bundle is unfinished.
The router is unchanged: it replaces a silenced gateway by its missing heartbeats and acknowledgements, and by the standbys' requests.

| validators, uplink | settled before | after | uploaded / payload bytes after |
| --- | --- | --- | --- |
| 6, 2 Mbit/s | 2,496 of 3,000 | all, in 32 s (two runs) | 7.9 / 6 MB |
| 6, 1 Mbit/s | 252 of 1,500 | all, in 47 s | 5.9 / 3 MB |
| 24, 10 Mbit/s | 12,732 of 15,000 | all, in 47 s | 57 / 30 MB |
| 6, 128 kbit/s | none | none | 1.1 / 0.4 MB |

**Open.** Copies of an unfinished bundle still share the link: `known_issue_a_bundle_is_copied_while_it_crosses_a_slow_uplink`. Withholding copies until the primary's acknowledgement was rejected without a try:
a Byzantine primary that reads slowly looks like a slow uplink, and could then delay every bundle.

The validators' [saturation detector](slow-link-catch-up.md) does not transfer, and was not tried. It needs f + k + 1 concurrent transfers, and a bundle that takes 25 s alone misses the timeout of 60 s with three.
A fix must start the copies as now, and later abort all but the most advanced. That needs each socket's acknowledged bytes, which the client does not read, and a reset, which also discards the connection's other bundles.

Three more options were considered for 0.6.0, and not tried.

| option | objection |
| --- | --- |
| a limit on a bundle's unacknowledged copies | below f + k + 1, gateways that read slowly hold the bundle. At f + k + 1 the case above still fails |
| smaller bundles | all rows of the window start their timeouts together, and standbys ask for each bundle that waits behind the first |
| a window of rows in flight that starts at a few KB, and grows with timely receipts | it leaves hedging unchanged, and should work. But it delays every large file by several round trips, and helps neither a message nor the library |

**Tests.** `messages_of_a_finished_bundle_are_skipped` and `a_blocked_write_times_out_only_after_its_bundle_is_finished`.

**Cost.** A gateway that sends heartbeats but does not read keeps its connection until the blocked bundle is finished. Its queue no longer holds any bundle's bytes.

## Probes

0.7.0 closes the open case. The objection to waiting for the primary was that a slow reader looks like a slow uplink. A *later* upload to another gateway tells them apart, as in TCP's RACK: if that is prompt, the link was not the cause.
A client that has no other upload sends 8 KiB of padding. A slow probe gives an estimate of the link's rate, after twice whose time the bundle is copied anyway, so no gateway can hold it for ever.

A Byzantine target can delay its probe, so probes rotate over the gateways at doubling intervals. Each such target doubles the wait, from about 110 ms.

**Tests.** `bundle_is_not_copied_while_it_crosses_a_slow_uplink` was the expected failure. `unread_bundle_is_copied_once_a_probe_shows_that_the_uplink_could_have_carried_it` has both cases. The table above was not measured again.
