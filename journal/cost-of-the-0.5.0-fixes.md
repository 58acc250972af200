# What the fixes of 0.5.0 cost

Two changes are on the main path: the meter of each peer response, and the client's map of uploads. The history scan runs beside it.

    pelham-bench run --validators 40 --rate 30000 --duration 12 --link-delay-ms 15 --watchers 40 --random-ids --byzantine 11 --strategy mixed --attacker random

The commits alternated on 32 AMD EPYC cores. Every run certified all 360,000 transfers without a violation. *Wait* is the time that the virtual cores waited for the host.

| commit | run | late | p50 ms | p99 ms | CPU s | wait s |
| --- | --- | --- | --- | --- | --- | --- |
| 99a9f91 | warm-up | 22,689 | 743 | 2,492 | 408 | 11 |
| e792c70 | warm-up | 0 | 467 | 899 | 411 | 7 |
| 99a9f91 | 1 | 0 | 472 | 863 | 392 | 5 |
| e792c70 | 1 | 0 | 783 | 1,255 | 356 | 78 |
| 99a9f91 | 2 | 0 | 504 | 964 | 393 | 4 |
| e792c70 | 2 | 0 | 470 | 906 | 394 | 1 |
| 99a9f91 | 3 | 0 | 468 | 810 | 406 | 14 |
| e792c70 | 3 | 0 | 469 | 1,184 | 388 | 15 |

CPU time is unchanged. The p99 is higher in two of three pairs, one of them on a contended host, and three pairs cannot separate that from chance.
These runs precede 6587f42, which changed the meter again.

With `--attacker rotate --silence-by pause`, and that change:

| commit | run | late | p50 ms | p99 ms | CPU s | wait s |
| --- | --- | --- | --- | --- | --- | --- |
| 99a9f91 | warm-up | 68,922 | 1,117 | 3,590 | 387 | 25 |
| b3e81e2 | warm-up | 0 | 464 | 775 | 367 | 34 |
| 99a9f91 | 1 | 0 | 611 | 1,170 | 355 | 49 |
| b3e81e2 | 1 | 0 | 570 | 998 | 351 | 62 |
| 99a9f91 | 2 | 0 | 572 | 1,002 | 359 | 49 |
| b3e81e2 | 2 | 0 | 460 | 1,137 | 366 | 20 |
| 99a9f91 | 3 | 0 | 578 | 950 | 351 | 60 |
| b3e81e2 | 3 | 0 | 483 | 1,353 | 358 | 30 |

Over both tables, the p99 is higher in four of six pairs, by up to 0.4 s.
