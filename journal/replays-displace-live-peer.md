# Replayed packets kept a restarted validator unheard

**Found by** a model's review of the mesh, as a suspicion. A test of two endpoints on a simulated network then showed it in 100 of 100 runs. It was not run on real processes.

**Symptom.** An attacker has captured a packet of a peer's earlier process, and replays it after each live packet to a validator that has just restarted. Neither side ever counts the other as heard.
Short messages still arrive, but the links become dormant and repair nothing.

**Cause.** A new process has no current incarnation of its peer, and acknowledged the one of the latest packet. The peer needs an acknowledgement of its own incarnation to adopt the new process, and only then acknowledges it.

**Fix.** Until a link has a current incarnation, each acknowledgement is for one of the incarnations heard since the last packet, chosen by a hash of the next packet number. With m dead incarnations, one in m + 1 is right, and one is enough.
Keeping several candidates would only raise the number of captured processes that the attacker needs.

**Test.** `replays_of_old_incarnations_do_not_keep_a_restarted_peer_unheard`, with 8 dead processes.

**Cost.** None after the first round trip. Until then a replay can still discard the received parts of a message of several packets, which are then missing until the validator fetches what it lacks.
