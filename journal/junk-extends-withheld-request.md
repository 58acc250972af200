# Junk on one connection extended a request that was withheld on another

**Found by** a model tester (`faulty_peers_stall_recovery`), as a regression of the fix in slow-link-catch-up.md. No release has it.
One Byzantine validator of six sent 5 bytes/s of each `Batches` response, and 4 MB of junk for each `RepairStatus` poll. A catch-up at 50 Mbit/s took 11 to 30 s, against 3.6 to 7.7 s in 0.4.0.

**Cause.** `Downlink::is_extended` took the maximum over all connections of a peer. The junk kept the link saturated and the peer extended, so the fetcher did not repeat the trickled requests.

**Fix.** A `RequestMeter` links each request to the connection that carries it, and only that connection extends it. A standing connection is pipelined, so the extension also ends once it has delivered 4 MiB since the request.
The fetcher, both downloads, the chunk collector and `abort_if_trickling` all use it. `get_peer_progress` is deleted.

| 6 validators, development builds, overloaded machine | before | after |
| --- | --- | --- |
| the tester's script, five trials | 6.9 to 27.4 s, median 21.8 | 5.8 to 7.6 s |
| its longest time at one `executed_height` | 12.1 s | 1.7 s |
| catch-up, 10 Mbit/s | 27 MB, 22 s (an earlier run) | 30 MB, 25 s |
| backfill, 10 Mbit/s | 39 MB, 34 s (an earlier run) | 48 MB, 42 s |
| chunk repair, 10 Mbit/s | 95 to 101 MB, 78 to 82 s (3 runs) | 98 to 128 MB, 80 to 104 s (4 runs) |

**Tests.** `other_connections_of_a_peer_do_not_extend_a_request_that_it_withholds` and `the_extension_of_a_request_ends_after_max_message_bytes`. Both failed when `is_extended` accepted any connection and had no byte limit.

**Cost.** An allocation for each request. A request that waits behind over 4 MiB of honest responses may be repeated, as may one for a snapshot head of over 4 MiB.
The repair received about 16% more on average, possibly for that reason. Why it took 67 MB in slow-link-catch-up.md, and 95 MB or more before this fix, was not found.
On a saturated link, a Byzantine peer can still delay each request by the time of 4 MiB of junk on its connection. [A later fix](bug-backfill-copies-on-a-slow-link.md) lowered that for a backfill.

**Unresolved.** f + k + 1 peers with slow uplinks count as a saturated downlink, which is outside the fault bounds. The tester's catch-up then took 22 to 31 s, against 10 to 17 s in 0.4.0 (`known_issue_f_plus_k_plus_one_slow_peers_count_as_a_saturated_link`).
