# A snapshot with many open payments never loaded over a slow link

**Found by** three model testers. An empty validator downloaded 9 MB at 2 Mbit/s again and again. On a busy network it did the same with 22 MB at 10 Mbit/s.

**Cause.** The parts had a fixed deadline, which assumed 4.5 Mbit/s, and a peer dropped its offer after 512 heights. Either discarded all verified parts.
Each new choice also downloaded 1 MB of parts from every peer, and an overdue request for parts was repeated to the same peer.

**Fix.** A timeout ends the wait for one peer, and no progress.

- The next snapshot reuses each verified part that it shares, and a late response still counts.
- Each new part postpones the deadline. Each missed deadline doubles the time for a part, from 0.1 s to 1.6 s. A peer that answers without a new part is replaced at once.
- A request for its parts renews a peer's retention of a snapshot, by at most 32 heights for each part.
- A head has all of its parts or none, and only one request for parts is in flight.

**Options.**

| option | why not |
| --- | --- |
| reuse alone | 100 answers a second to random open payments change 100 parts, which is 45 Mbit/s |
| any new part restarts a fixed timeout | a Byzantine peer could send one of 4,000 parts every 10 s |
| retention for each requester | f peers could each hold a whole ledger in memory |
| a few slots, and eviction of the least recently used | a Byzantine peer requests more often than a validator on a slow link |

So all requesters share the retained snapshots. Each further one was first offered for four times as long, which [let requests age the offer](bug-requests-age-the-offered-snapshot.md).

**Wrong guess.** I first dropped the late response of an abandoned peer. At 1 Mbit/s the test then received 6.3 MB for a ledger of 4.2 MB.

**Tests.** `a_snapshot_loads_over_a_slow_link_without_many_copies` and `a_peer_retains_its_snapshot_while_its_parts_are_requested_but_not_for_ever` replace two expected failures.
`the_next_snapshot_reuses_the_verified_parts`, `a_peer_that_trickles_or_repeats_its_parts_is_replaced` and `requests_make_a_peer_retain_few_snapshots_and_offer_no_old_one` cover the rest.

**Cost.** A Byzantine peer that keeps requesting parts makes a validator hold two old ledgers.
After four peers have missed their deadlines, a further Byzantine one can slow the parts to 0.3 Mbit/s. A ledger with parts of over 64 KiB takes one more round trip.
