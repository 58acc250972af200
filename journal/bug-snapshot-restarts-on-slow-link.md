# A snapshot with many open payments never loads over a slow link

**Found by** a model tester. An empty validator downloaded 9 MB at 2 Mbit/s again and again. On a busy network it did the same with 22 MB at 10 Mbit/s.

**Cause.** The parts have a fixed deadline, which assumes 4.5 Mbit/s, and a peer drops its offer after 512 heights. Either discards all verified parts.

**Status: open.** No fix has been attempted, for lack of time. The proposal is to restart the timeout with each verified part, to keep parts across choices, and to retain an offer while its parts are requested.

**Test.** `known_issue_the_parts_of_a_snapshot_time_out_although_they_keep_arriving` and `known_issue_a_peer_drops_its_snapshot_although_its_parts_are_requested`.
