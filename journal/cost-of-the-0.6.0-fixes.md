# What the fixes of 0.6.0 cost on the main path

They touch it in the mesh's choice of addresses, the connection set-up, the library's check of aliases and the streams' hedges.

99a9f91 and e321fdc8 ran alternately on an idle machine of 32 cores, with `--attacker random` and with `--attacker rotate --silence-by pause`:

    pelham-bench run --validators 40 --rate 30000 --duration 12 --link-delay-ms 15 --watchers 40 --random-ids --byzantine 11 --strategy mixed

| attacker | commit | p50 ms | p99 ms | late of 360,000 |
| --- | --- | --- | --- | --- |
| random | 99a9f91 | 579, 457, 406 | 1,712, 957, 751 | 225, 0, 0 |
| random | e321fdc8 | 421, 438, 441 | 818, 801, 908 | 12, 0, 0 |
| rotating pauses | 99a9f91 | 387, 398, 401 | 815, 817, 705 | 0, 0, 0 |
| rotating pauses | e321fdc8 | 449, 396, 386 | 870, 1,058, 763 | 0, 0, 0 |

Every transfer was certified, without a violation. The median CPU time of a pair of runs was 772 s and 773 s. Under rotating pauses, p99 was higher in all three pairs, by 55 to 241 ms.
The 12 late transfers took up to 2.28 s, and their cause was not traced. These runs use IP addresses and a new network, so they exercise neither host names nor [aliases](library-repeats-0.2.0-message.md).
