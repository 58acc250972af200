# Overdue repeats slowed paused validators

**Found by** a comparison on 120 machines. [The fix for inbound windows](bug-repeats-miss-every-inbound-window.md) caused it.

**How it showed.** Under rotating pauses, rounds took 162, 137 and 135 ms, against 141, 126 and 127 before that fix. The first comparisons showed 20 to 30%, but they [mixed two build profiles](cluster-runs-0.8.0.md#ninth-cluster).

**Cause.** The timer restarts while any older message is unacknowledged, which is nearly always so on a link to a paused validator, or to a Byzantine one that feigns loss. Each expiry sent all background messages that the link's credit allowed, whereas blind repeats take 6 KiB of them in every eighth.
In a simulation of 120 validators, overdue repeats were half of all repeated bytes. Victims got 211 MB of them, and about 110 MB of other repeats. They spent their runs of 15 ms on reading those.

The first guess, 8c8cddd1, had stopped the overdue repeats *from* paused validators, which were under 1% of them.

**Fix.** A peer that has been silent or has reported silence within the last 3 timeouts gets a random eighth of the overdue repeats. Its return causes repeats anyway. The victim of an inbound cut-off that is heard all the time gets all of them, as before.
The timer keeps running in both cases, so every link that is not dormant still repeats at random times (I3). Nothing reads a tag, and urgent repeats keep their times (I1).

The table has the mean round in ms, from `pelham-attack measure attacks/pause-rotation.json --cpu-percent 100 --duration 5`:

| option | n = 48, k = 10, 24 seeds | n = 120, 4 seeds | |
| --- | --- | --- | --- |
| before | 177 | 178; 203; 165; 187 | |
| no overdue repeats | 160 | 162; 166; 156; 168 | breaks I3 |
| at most 6 KiB of background messages in each | 173, with 12 other seeds | | |
| a blind repeat stops the timer | 166, with those 12 | | |
| the timer stops while the link repeats blindly | 161 | | new messages can then set the times of all repeats |
| an eighth while the link repeats blindly | 163 | | |
| 8 times the interval while it does | 163 | | |
| **an eighth unless the peer is heard continuously** | 159 | 162; 156; 157; 171 | |

**On 120 machines,** three runs each, with the release profile:

| under rotating pauses | before the timer, d62e5c3a | with it, 741b92e2 | fixed |
| --- | --- | --- | --- |
| round, ms | 141; 126; 127 | 162; 137; 135 | 137; 119; 127 |
| a Byzantine validator receives, MB/s | 16.1; 16.2; 16.6 | 26.0; 25.5; 26.6 | 17.8; 18.3; 17.4 |
| a victim other than bank 0's receives, MB/s | 24.1; 24.8; 24.7 | 30.4; 32.4; 35.3 | 25.8; 27.6; 26.3 |

Runs of 13 validators on one overloaded machine showed nothing: one build's rate of rounds varied by a factor of five.

**Cost.** In the simulator at n = 24, with 20 to 60 seeds, the scores of `random`, `fast-rotation`, `fast-partial-rotation`, `inbound-then-pause` and `equivocation-with-inbound-loss` moved by under 4%, in both directions.
The worst window of 5 s fell from 91 to 83% under the fourth, and from 85 to 82% under the fifth. Each is a single extreme.

**Test.** `silent_peer_gets_few_overdue_repeats` counted 688 repeats before, against a limit of 200, and also fails if there are none. `short_inbound_windows_deliver_every_needed_message` is unchanged.
