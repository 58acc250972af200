# What the formats of 0.7.0 cost on one machine

## Question

Instruction kinds, clock readings in batches and the key lease are all on the main path. Do they slow it?

## Method

A fresh machine of 32 cores for each series, with both commits run alternately. All runs are under full attack, unless the row says otherwise:

```sh
pelham-bench run --validators 120 --byzantine 33 --strategy mixed --attacker traffic --duration 8 --random-ids --drain-timeout 40 --rate RATE
```

Every transfer was answered. The runs whose violations were printed, which are those against 0.6.0 and 87b7fee, had none. With 120 validators the machine is saturated, so a small cost in CPU time becomes a large one in latency.

## Results

p99 in ms, in the order of the runs.

| case | earlier commit | its runs | later commit | its runs |
| --- | --- | --- | --- | --- |
| 30,000/s | 0.6.0 | 11,960; 8,176; 7,012 | f67fde71 | 12,206; 8,528; 7,852 |
| 30,000/s | 0.6.0 | 7,860; 7,361; 8,405 | 09b6c81d | 10,093; 9,839; 10,289 |
| 2,000/s | 0.6.0 | 2,183; 2,282; 1,949 | 09b6c81d | 2,103; 2,621; 2,259 |
| 2,000/s of pacs.008 | 0.6.0 | 9,028; 4,882; 2,617 | f67fde71 | 4,481; 3,430; 3,901 |
| 30,000/s, 40 validators, 11 Byzantine | 0.6.0 | 686; 758; 703 | f67fde71 | 780; 748; 683 |
| 30,000/s, with the lease of 5 s | 0.6.0 | 12,550; 6,173; 6,443 | 7b6c43a1 | 15,745; 13,132; 12,427 |
| 30,000/s, before and after the lease of 60 s | a1386a19 | 11,059; 9,798; 9,232 | 126449df | 10,691; 10,969; 9,830 |
| 5,000/s for 10 s, no faults | 87b7fee | 755; 703; 739 | 70d75406 | 1,042; 1,047; 1,053 |

- At 30,000/s with 120 validators, 0.7.0 was slower in all six pairs: by 2 to 12% in one series, and by 22 to 34% in the other. The extra time is before admission, which is the client's backpressure. No profile was taken, so the cause is unknown.
  The candidates are 17 more bytes and a MAC for each instruction, and the empty batches of authors without bundles.
- With 40 validators, where the machine has some room, there is no difference.
- The only large regression was the [key lease](key-lease.md) of 5 s. No test showed it, because every test has a small committee. A change of the client needs a run with 120 validators.
- The connector still polls f + 2k + 1 validators to keep its configuration under 5 s old. That is the mechanism that cost the library a factor of four under attack, so suspect it first for the connector's latency.
- The last row spans all changes since the baseline, and was not run against 0.6.0.

## Simulator

Of 10,000 fresh seeds on f67fde71, two failed.

- 1799530799826 also fails on 0.6.0. A stop during a snapshot download forgot `--recover`, which 70d75406 fixes.
- 1799530800534 has a median latency of 47 steps against a limit of 30, under `burst-cut` with `gateway-flood` at n = 13. It is not fixed, and was not traced. In 150 seeds of that combination, the p99 was 28.5 steps with no failure, and 35.9 with one failure on 0.6.0.
  So it looks like the geometric tail of split rounds, and not like a regression.
