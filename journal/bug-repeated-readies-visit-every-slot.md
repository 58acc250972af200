# Repeated one-bit READYs cost far more than their sender was charged

**Found by** a model tester, whose Byzantine validator flooded three of seven with well-formed `Replies`. The tick no longer follows such a flood, but a rerun still showed its cost.

**How it showed.** The median of an idle network's transfers rose from 0.12 s to between 0.76 and 0.87 s. The mesh charges a message by its bytes, so this broke I13.

**Cause.** A message of 4.5 KB has 99 sets of 256 authors, and each bit visited a slot, however often its sender had set it before. At n = 120 a peer's input limit allows about 1,000 such messages a second, so 33 peers could demand three cores from the one thread that runs agreement.

**Fix.** Each round's row keeps the authors that each sender has named, and only new ones reach their slots. A repeat had no effect before either. So a peer causes at most n visits a round, like an honest one. It costs 32 bytes for each sender and round.

| CPU time of one such message at n = 120, in three runs | |
| --- | --- |
| before | 94 to 97 µs |
| after | 3.4 to 4.3 µs |

With the fix, the script's medians were 0.20 to 0.27 s after 0.16 s without the flood. Its control, with the same bytes and no authors, had 0.36 to 0.46 s. Other programs shared those cores.

**Test.** `one_bit_ready_visits_its_slot_once_for_each_sender_and_round`.
