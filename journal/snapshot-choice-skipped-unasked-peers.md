# The choice of a snapshot ended before every peer was asked

**Found by** a model tester (`snapshot_choice_skips_unasked_peers`). With 24 validators, one surviving disk and a round trip of 250 ms, 10 of 18 attempts loaded a stalled peer's snapshot.

**Cause.** The [grace period](stalled-peer-offers-stale-snapshot.md) assumed that all peers are asked at once. But those requests used the download's window, which slow first answers shrink to two.

**Fix.** Sixteen requests are in flight whatever the window. The grace period grows by the time that it takes to ask every peer, up to 15 s, so that no peer can hold the choice up for longer.

**Test.** `the_highest_snapshot_is_loaded_although_its_peer_is_asked_last_and_all_answer_slowly` fails without the fix.

**Cost.** With more than 17 validators, a download can start up to 15 s later.
