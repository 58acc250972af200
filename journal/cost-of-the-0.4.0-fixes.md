# What the fixes cost

One machine of 32 AMD EPYC cores, alternating runs, no warm-up:

    pelham-bench run --validators 40 --rate 30000 --duration 12 --link-delay-ms 15 --watchers 40 --random-ids --byzantine 11 --strategy mixed --attacker ATTACKER

| attacker | commit | p99 ms | worst 5 s, per s | late, of 360,000 |
| --- | --- | --- | --- | --- |
| `random` | 99a9f91 | 2,902, 783, 932 | 20,751, 27,588, 25,596 | 34,008, 0, 0 |
| | f6ede7a | 756, 832, 915 | 26,933, 27,583, 27,286 | 0, 0, 0 |
| `random` | 99a9f91 | 3,052, 745, 923 | 19,864, 27,647, 27,612 | 37,409, 0, 0 |
| | cf1a06f | 792, 778, 769 | 27,110, 27,554, 27,319 | 0, 0, 0 |
| `rotate` | 99a9f91 | 757, 820, 709 | 28,041, 27,814, 27,900 | 0, 0, 0 |
| | cf1a06f | 605, 706, 754 | 27,838, 27,602, 27,169 | 0, 0, 0 |
| `rotate --silence-by pause` | 99a9f91 | 1,812, 743, 729 | 27,175, 27,724, 27,865 | 1,314, 0, 0 |
| | da68ffa | 644, 804, 799 | 27,784, 27,000, 26,548 | 0, 0, 0 |
| `random` | 99a9f91 | 2,511, 755, 886 | 24,610, 27,332, 25,943 | 12,644, 0, 0 |
| | 8e3be2b | 946, 1,070, **2,662** | 27,575, 26,042, 21,926 | 0, 0, **42,056** |
| `rotate --silence-by pause` | 99a9f91 | 749, 796, 977 | 27,522, 27,288, 26,030 | 0, 0, 0 |
| | 8e3be2b | 730, 921, 1,107 | 26,680, 27,262, 26,513 | 0, 0, 0 |
| the same, after one warm-up | 99a9f91 | 854, 684, 771 | 27,992, 27,659, 27,631 | 0, 0, 0 |
| | 9375333 | 732, 818, 660 | 27,220, 27,619, 27,836 | 0, 0, 0 |

Each late run of 99a9f91 was its machine's first, so the table shows no gain. The median processor time rose by 1.0% to 3.4%, which is within the range of 99a9f91's runs. `respelled-csv-ids.md` has the cost of CSV guards.

One run of 8e3be2b was late, and its cause is unknown. So `random` ran eight more times for each commit, after one warm-up, in which 99a9f91 had 29,107 late transfers and d3da2a6 none. No timed run had a late transfer.

| commit | p99 ms | least of the worst 5 s, per s |
| --- | --- | --- |
| 99a9f91 | 795, 928, 975, 1,130, 897, 784, 768, 791 | 25,255 |
| d3da2a6 | 820, 929, 898, 719, 788, 748, 810, 825 | 26,820 |

There the median processor time rose by 2.4%, to above the range of 99a9f91.

With the limit on a catch-up's requests, which was later undone, `random` ran on a contended host. The warm-up of b343e64 had 43,059 late transfers, and waited 130 s for processors. That of 99a9f91 had none, and waited 10 s.

| commit | p99 ms | worst 5 s, per s | late | wait for processors, s |
| --- | --- | --- | --- | --- |
| 99a9f91 | 1,500, 1,069, 1,212 | 25,535, 25,881, 26,420 | 53, 0, 46 | 89, 63, 71 |
| b343e64 | 1,413, 1,008, 815 | 25,090, 24,744, 27,382 | 0, 0, 0 | 78, 17, 0 |

There the median processor time rose by 5.9%.

The benchmark uses the client library, so these runs omit the marker in each bundle of a command or a connector.

That marker broke two checks, which counted every entry as a transfer: the metrics test, and the black-box check's streams, authenticity and outcomes. The black-box check now omits
an entry that no client submitted only if it is a rejected record with the amount 0, no payload, and a UUIDv7 or one of the eight ids of an upgrade.
A model tester checked the first version, which checked neither the payload nor the id, and found that it could hide a forged record that uses up a bank's id. The mutation `forged record` now shows that it cannot, unless that id is a UUIDv7. The number of markers is not checked.
