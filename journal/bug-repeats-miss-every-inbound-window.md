# Repeats miss every window of an inbound cut-off

**Found by** a review's test. With only a validator's inbound links cut, and open for 15 ms in every 80 or 250 ms, a message that is not urgent never arrived at some phases. That breaks invariant 3, and is older than the [lossy state](bug-mesh-repeats-sustain-congestion.md).

**Cause.** The victim's own packets arrive without a gap, and report no silence while it hears enough peers. So the link is not intermittent, and repeats such a message only when it is reported lost. Only a packet that passes a window causes that report, so each repeat leaves a round trip after a window, and meets the cut-off. New messages also postpone the link's probes.

The earlier remedy, a blind eighth of a lossy link's repeats, had the right idea in the wrong place: it applied only to intermittent links.

**Fix.** One rule for every link replaces that eighth. The repeat of a lost message starts a timer of 125 to 343 ms. Normal and background messages that were published before it, and are still unacknowledged when it ends, are repeated within the link's credit, and the timer starts again. A dormant link stops it.

A link that is slow and loses nothing never starts the timer, and a repair that arrives costs one wake-up. Urgent repeats keep their times, and nothing depends on a tag.

**Cost.** Rounds under rotating pauses were about 10% longer on 120 machines, until [silent peers got fewer of these repeats](bug-overdue-repeats-slow-paused-validators.md). The first guess was that the repeats use up a paused validator's short runs. Skipping them there (8c8cddd1) cured nothing, failed `paused_victims_answer_within_their_turns` with rounds of 182 ms against a limit of 170, and was undone.

**Test.** `short_inbound_windows_deliver_every_needed_message` has four periods with five phases each. It failed under 5 of 5 seeds without the fix, and passed under 300 with it, as did `repeats_do_not_keep_a_link_congested`. The bug was shown only in the mesh's model, and not on real processes.
