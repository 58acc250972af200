# Mesh repeats sustain congestion

**Found by** a model tester. When a validator shared its bank's link and that lost nine tenths of its rate for 2 s, the validator's offered mesh traffic rose from 4-7 Mbit/s to 180-230, and its peers' doubled. With 31 validators and a link that was 65% used, it stayed at 60 to 112 Mbit/s for 4 s after the rate had returned.

**Cause.** Once a link is intermittent, every gap in its packets counts as a further interruption. So both ends repeat all unacknowledged messages blindly, which overfills the queue, which makes gaps. In the test's model that state never ends.

**Fix.** A cut-off silences a peer, and congestion does not. An intermittent link whose peer has been heard without a silence for 3 timeouts repeats only urgent messages and those that are reported lost. Every packet still counts, and the times of urgent repeats are as they were.

The victims of a fast rotation are also heard at short intervals, and need blind repeats. The table has the time until the model's link last drops a packet, and the score of `pelham-attack measure --validators 24 --cpu-percent 100 --seed-count 20`, all in ms:

| option | congestion | `fast-rotation` | `fast-partial-rotation` | `equivocation-with-inbound-loss` |
| --- | --- | --- | --- | --- |
| before | over 10,000 | 657 | 600 | 677 |
| gaps count for 3 timeouts, the first guess | 615-759 | 704 | 650 | 720 |
| gaps count for 8 | 950-1,047 | 662 | 584 | 711 |
| only urgent and lost messages after 2 | | 673 | 602 | 700 |
| only urgent and lost messages after 3 | 1,335-1,383 | | | |
| that, and gaps count for 16: the first version | | 662 | 606 | 688 |

**The first version weakened invariant 3,** as a review found. A victim whose inbound links alone are cut is heard all the time, and a repeat that follows a report of loss can miss every window. So a report of silence now ends the lossy state, an eighth of the repeats stay blind, and the rule for gaps is gone.
That moves the link toward its old behavior under attack. The model still recovers within 3 s in 20 of 20 runs, but the other figures here are of the first version.
The review's test also fails on the code before any of this, at periods of 80 and 250 ms. [The fix of that](bug-repeats-miss-every-inbound-window.md) has replaced the blind eighth.

On 120 machines under `mixed` and `random`, one run each, a round took 151 ms against 149 without the rules, and the median transfer 784 ms against 749.

A sixteenth of the credit on a lossy link was also built. With a backlog of own batches in the model it dropped 18 to 24 MB against 32, and 124 before any fix, which did not justify a third rule.

**On real processes,** with 19 validators, a shared link of 108 Mbit/s that was 80% used, and the fixes of [repair](bug-repair-saturates-a-shared-link.md) and of the client's copies: the bank's p99 was under 2 s again 6 s after the slow period, and the link had spare capacity after 10 and 12 s, in two runs. With only the client's fix it stayed saturated to the end.

**What remains.** While the link is so slow that peers fall silent, it cannot be told from a cut-off, and the validator offers as much as before. Messages that are reported lost are repeated at up to 300 KB/s for each link, so peers offer up to three times their usual traffic while the bank's backlog fills the queue.

**Test.** `repeats_do_not_keep_a_link_congested` and `short_inbound_windows_deliver_every_needed_message`.
