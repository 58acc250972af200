# Medium packets hid a path's black hole

**Found by** a model tester who attacked the fix of `path-mtu-black-hole.md`, with an interface MTU of 9,000 and a path of 4,000 bytes. That fix had caused it.

**Symptom.** In 4 of 6 runs, most of one bank's transfers were late, and up to 310,000 oversized packets were sent in 25 s.

**Cause.** Any acknowledged packet above 1,180 bytes restarted the detector's count. Once it measured packets and not fragments, most packets did. I had seen the restart, and wrongly estimated that six losses in a row would still be common.

**Fix.** Only an acknowledged packet as large as a lost one restarts the count. I had rejected that because a cut-off can look the same, so a wrong decision is now cheap:
the link falls back to the largest size that arrived, and probes the full size with a padded packet, first with its next message. That replaces the fixed five minutes, after which a real black hole stalled the link again.

**Test.** `link_follows_a_path_that_carries_medium_packets_and_later_large_ones`, which dropped 253 packets before, against a limit of 5. The tester's reproduction script is `path_mtu_between_packet_sizes`.

**Cost.** A limited link sends a probe of the route's size, in the end once a minute. How often cut-offs limit a link at 120 validators was not measured.
