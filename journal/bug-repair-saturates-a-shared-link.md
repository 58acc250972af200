# Chunk repair saturates a shared link

**Found by** a model tester. After 2 s of a slow link, a validator's repair of the chunks that it had missed took 25 to 40 Mbit/s of the link that it shared with its bank, whose backlog then did not drain.

**Cause.** The rate of routine repair followed the ledger's load and the wait for a core, but assumed a link of 1 Gbit/s. At 2,600 transfers/s it exceeded the validator's useful traffic.

**Fix.** A step pauses for 16 times the time by which its download was slower than on an idle link of that speed, up to 5 s. A fast link is not affected, and neither is the repair after a lost disk.
A lower fixed rate was not built: any rate saturates some link, and an idle ledger would regain its redundancy more slowly.

With 13 validators and a link of 84 Mbit/s that was 83% used, one run each:

| | before | after |
| --- | --- | --- |
| repair in the 10 s after the slow period, Mbit/s | 16 | 7 |
| in the next 10 s | 16 | 4 |
| the link is saturated for | over 20 s, to the end | 10 s |

**What remains.** A step still downloads 1 to 3 MB at once, which delays such a bank's uploads by up to a second.

**Test.** `routine_repair_takes_little_of_a_slow_link_and_is_not_slowed_on_a_fast_one`.
