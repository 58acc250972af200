# What the fixes cost

One machine of 32 AMD EPYC cores, alternating runs, no warm-up:

    pelham-bench run --validators 40 --rate 30000 --duration 12 --link-delay-ms 15 --watchers 40 --random-ids --byzantine 11 --strategy mixed --attacker random

| commit | p99 ms | worst 5 s, per s | late |
| --- | --- | --- | --- |
| 99a9f91 | 2,902, 783, 932 | 20,751, 27,588, 25,596 | 34,008, 0, 0 |
| f6ede7a | 756, 832, 915 | 26,933, 27,583, 27,286 | 0, 0, 0 |

The first run of 99a9f91 was the machine's first, so it shows no gain. `respelled-csv-ids.md` has the cost of CSV guards.
The commits after f6ede7a were not timed. They include the marker in each bundle of a command or a connector.

That marker also broke two checks, which counted every entry as a transfer: the metrics test, and the black-box check's streams, authenticity and outcomes. The black-box check now omits
an entry that no client submitted only if it is a record with the amount 0, and was not settled. No second person has checked that change.
