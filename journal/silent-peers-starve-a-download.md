# After an outage, two silent peers stopped a backfill for ever

**Found by** the simulator, with the fresh seed 60907248: n = 10, `chaos`, and two Byzantine validators. Release 0.5.0 fails it too.

**Cause.** A download asks the peer with the lowest expected latency, which doubles with each failure up to 2 s. After an outage, every peer is at that limit, and a fixed order broke the tie.
The first two peers were silent. Each took 4 s to fail and was eligible again after 1 s, so no third was ever asked.

**Wrong guess.** The low round number in the failure's message suggested slow consensus. Every validator was voting, and one lacked five old heights.

**Fix.** A peer that fails moves to the end of the order. Snapshot downloads and restoring passes share this code. The ranking of reads and repairs has no such limit, and forgets failures.

**Test.** `backfill_finds_the_only_peer_that_answers_after_an_outage`, which failed before. The seed passes.

**Cost.** None. Each silent peer before the first that answers still takes up to 4 s.
