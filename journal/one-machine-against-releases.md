# One machine against the releases

Series 1 to 3 measured ad56559. [Series 4 and 5](#final-code) measured the final code, 3bceeca.

The question was whether ad56559 is faster than 0fb3323 (0.2.0) and 38b1e2f (0.1.0) on one machine, and how much one client carries.
Each of three series had a fresh, otherwise idle virtual machine with 32 AMD EPYC cores (family 25, no AVX-512), and default release builds.
The two commits ran alternately, the release first: one warm-up (run 0), then three runs. No report had a violation, and none was void (38b1e2f has no such verdict).
An unanswered transfer counts with its age at the end of the drain, so a p99 beside many of them is a lower bound.

| target | result at ad56559 |
| --- | --- |
| 120 validators, no faults: p99 under 0.9 s | missed: 1.3 to 2.9 s in six runs. The median is 1.9 s against 0fb3323's 3.2 s, and 2.7 s against 38b1e2f's 1.1 s |
| the same under attack: under 2 s | missed: median 8.8 s, and slower than 0fb3323's 7.2 s in every run |
| 40 validators, rotating pauses: 20,000/s and 2 s | met: median p99 0.59 s against 2.4 s |
| one client submits 300,000/s on 8 cores | met with payloads of 256 bytes, missed with 2,048 |
| one client reads 400,000/s on 8 cores | not shown: the ledger certified less than that, and less than 0fb3323 |

No run was profiled. [Validator CPU time](validator-cpu.md) has an earlier profile of 120 validators.

## 120 validators and rotating pauses, at ad56559

```sh
pelham-bench run --rate 30000 --random-ids --json --validators 120 --duration 9 --drain-timeout 5    # no faults
pelham-bench run --rate 30000 --random-ids --json --validators 120 --duration 9 --drain-timeout 5 --byzantine 33 --attacker random
pelham-bench run --rate 30000 --random-ids --json --validators 40 --byzantine 4 --silenced 10 --duration 10 --link-delay-ms 15 \
    --strategy silent --attacker rotate --silence-by pause --drain-timeout 15
```

The default tick for 120 validators is 110 ms in ad56559 and 80 ms in both releases. For the 40 validators it is 25 ms in both commits.
Each commit is attacked by its own `mixed` strategy, so the attacks are not identical.

| series, case | commit | run | p50 ms | p99 ms | worst 5 s, per s | unanswered | rounds/s | validators' cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, no faults | 0fb3323 | 0 | 5,390 | 11,813 | 9,000 | 73,675 | 5.6 | 26.8 |
| | | 1 | 967 | 3,228 | 23,081 | 0 | 6.0 | 27.7 |
| | | 2 | 940 | 3,480 | 21,519 | 0 | 6.0 | 27.3 |
| | | 3 | 986 | 2,288 | 23,926 | 0 | 5.9 | 27.2 |
| | ad56559 | 0 | 923 | 1,671 | 24,983 | 0 | 4.4 | 26.7 |
| | | 1 | 909 | 1,278 | 25,247 | 0 | 4.4 | 26.3 |
| | | 2 | 1,012 | 1,923 | 24,036 | 0 | 4.4 | 27.4 |
| | | 3 | 1,069 | 2,234 | 23,880 | 0 | 4.4 | 27.4 |
| 1, attack | 0fb3323 | 0 | 3,869 | 10,977 | 10,728 | 62,987 | 3.1 | 28.0 |
| | | 1 | 3,109 | 6,996 | 8,182 | 0 | 3.4 | 27.3 |
| | | 2 | 3,357 | 7,737 | 8,384 | 653 | 3.1 | 27.6 |
| | | 3 | 2,822 | 7,201 | 11,303 | 97 | 3.6 | 27.6 |
| | ad56559 | 0 | 3,469 | 10,158 | 10,955 | 25,727 | 2.5 | 28.7 |
| | | 1 | 3,197 | 9,101 | 10,501 | 600 | 2.8 | 27.8 |
| | | 2 | 3,338 | 8,741 | 9,969 | 595 | 2.8 | 27.5 |
| | | 3 | 3,564 | 8,806 | 8,804 | 780 | 3.0 | 27.0 |
| 1, pauses | 0fb3323 | 0 | 1,139 | 2,128 | 22,436 | 0 | 5.9 | 8.1 |
| | | 1 | 975 | 1,932 | 22,093 | 0 | 6.5 | 8.0 |
| | | 2 | 1,314 | 2,583 | 20,362 | 0 | 5.5 | 8.1 |
| | | 3 | 1,322 | 2,447 | 19,851 | 0 | 5.5 | 8.0 |
| | ad56559 | 0 | 334 | 590 | 27,827 | 0 | 13.3 | 11.1 |
| | | 1 | 336 | 592 | 27,832 | 0 | 13.1 | 11.2 |
| | | 2 | 341 | 583 | 27,775 | 0 | 13.0 | 11.7 |
| | | 3 | 338 | 600 | 28,037 | 0 | 13.1 | 11.7 |
| 2, no faults | 38b1e2f | 0 | 1,815 | 7,287 | 15,528 | 0 | 5.8 | 28.5 |
| | | 1 | 656 | 1,079 | 25,760 | 0 | 6.0 | 27.5 |
| | | 2 | 687 | 1,104 | 26,231 | 0 | 5.9 | 27.6 |
| | | 3 | 648 | 990 | 26,290 | 0 | 6.1 | 27.5 |
| | ad56559 | 0 | 1,692 | 7,737 | 16,389 | 0 | 4.0 | 27.0 |
| | | 1 | 1,063 | 1,991 | 24,789 | 0 | 4.3 | 27.4 |
| | | 2 | 1,110 | 2,918 | 23,051 | 0 | 4.4 | 27.0 |
| | | 3 | 1,205 | 2,724 | 22,554 | 0 | 4.3 | 27.2 |

ad56559 uses the same 27 cores for 4.4 rounds a second as the releases do for 6. Its lower p99 than 0fb3323's may therefore come from the longer tick alone; equal ticks were not compared.

## One client, at ad56559

All cases have `--validators 7 --client-threads 8 --drain-timeout 4`, 4 s of load and a tick of 10 ms. The threads were limited, not pinned to cores.

```sh
pelham-bench run ... --single-debtor --rate 300000 --duration 4 --random-ids --payload-bytes 256    # and 2048
awk -v r=400000 -v b=256 'BEGIN { print "submit_at_us,id,debtor,creditor,amount,currency,payload_bytes"
    for (i = 0; i < r * 4; i++) printf "%d,t%d,%d,3,1,EUR,%d\n", i * 1e6 / r, i, (4 + i % 6) % 7, b }' > trace.csv    # and r=150000, b=2048
pelham-bench run ... --trace trace.csv --watchers 1
```

Certified/s counts receipts that arrived during the load. In the read cases the generator's threads also run the six debtors' clients.

| case | commit | run | certified/s | receipt p99 ms | payload p99 ms | unanswered or undelivered | generator's cores | validators' cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| submit 300,000/s, 256 bytes | 0fb3323 | 0 | 96,629 | 5,464 | | 434,721 | 1.1 | 4.7 |
| | | 1 | 96,851 | 5,456 | | 431,129 | 1.1 | 4.2 |
| | | 2 | 96,610 | 5,456 | | 434,646 | 1.2 | 4.7 |
| | | 3 | 96,289 | 5,435 | | 432,811 | 1.1 | 4.7 |
| | ad56559 | 0 | 292,587 | 166 | | 0 | 2.5 | 8.5 |
| | | 1 | 293,166 | 153 | | 0 | 2.3 | 7.6 |
| | | 2 | 291,464 | 157 | | 0 | 2.5 | 8.2 |
| | | 3 | 287,894 | 203 | | 0 | 2.5 | 8.1 |
| submit 300,000/s, 2,048 bytes | 0fb3323 | 0 | 56,220 | 6,537 | | 755,562 | 1.8 | 5.4 |
| | | 1 | 55,638 | 6,533 | | 758,357 | 1.6 | 5.1 |
| | | 2 | 56,018 | 6,517 | | 757,609 | 1.8 | 5.6 |
| | | 3 | 55,745 | 6,529 | | 756,883 | 1.7 | 5.5 |
| | ad56559 | 0 | 152,408 | 3,856 | | 0 | 3.5 | 10.0 |
| | | 1 | 134,172 | 4,411 | | 125,923 | 3.4 | 10.1 |
| | | 2 | 109,380 | 4,948 | | 283,868 | 3.2 | 9.9 |
| | | 3 | 141,007 | 4,256 | | 74,945 | 3.4 | 10.3 |
| read 400,000/s, 256 bytes | 0fb3323 | 0 | 331,555 | 1,060 | 1,163 | 0 | 5.3 | 12.0 |
| | | 1 | 389,951 | 174 | 227 | 0 | 4.4 | 9.4 |
| | | 2 | 374,010 | 599 | 647 | 0 | 5.1 | 9.9 |
| | | 3 | 372,003 | 407 | 631 | 0 | 4.9 | 9.9 |
| | ad56559 | 1 | 299,429 | 2,427 | 2,490 | 0 | 4.6 | 10.0 |
| read 150,000/s, 2,048 bytes | 0fb3323 | 0 | 137,543 | 352 | 6,292 | 345,302 | 3.5 | 10.3 |
| | | 1 | 143,650 | 275 | 463 | 0 | 4.1 | 8.8 |
| | | 2 | 123,494 | 1,141 | 5,603 | 239,768 | 4.3 | 9.8 |
| | | 3 | 134,203 | 496 | 737 | 0 | 4.6 | 9.3 |
| | ad56559 | 0 | 113,554 | 1,393 | 1,425 | 0 | 6.3 | 14.6 |
| | | 1 | 112,386 | 1,779 | 1,819 | 0 | 6.1 | 13.5 |
| | | 2 | 91,253 | 2,617 | 2,654 | 0 | 5.6 | 13.3 |

The script's time limits were too short for ad56559. Its runs 0, 2 and 3 of the 400,000/s case were killed after 20 s, during the checks, and have no report.
Their last progress lines, near the end of the load, showed 1,032,833, 1,010,714 and 1,157,133 of 1,600,000 answered, so the completed run is the best of the four.
Run 3 of the 150,000/s case was skipped. During ad56559's run 2 the virtual CPUs waited 22 s for the host, and at most 6 s in the other runs of this series.

In ad56559 the reader kept up with the ledger: the payloads' p99 was within 65 ms of the receipts'. 0fb3323's reader fell seconds behind in two of four runs with 2,048 bytes.
**But ad56559 certified these traces more slowly than 0fb3323 in every run.** The cause was not isolated: the cases were not run without the reader.

## Final code

Series 4 and 5 ran 3bceeca with the two 120-validator commands above, on the same machine type, in the same order and with the same default ticks. No run was repeated.
No report had a violation, and none was void. The rotating pauses and the submission of 256 bytes were not measured again, so the manual no longer has those rows.

The last column is the time that the 32 virtual CPUs together waited for the host. In series 4 one value covers a run's two cases, about 60 s of wall time.
The script's time limit skipped 3bceeca's last attack run, so the 9 s cover the case without faults alone.

| series, case | commit | run | p50 ms | p99 ms | worst 5 s, per s | unanswered | rounds/s | validators' cores | CPU wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4, no faults | 0fb3323 | 0 | 4,993 | 11,633 | 8,351 | 61,429 | 5.7 | 29.1 | 146 |
| | | 1 | 2,972 | 8,176 | 10,526 | 0 | 5.3 | 25.7 | 153 |
| | | 2 | 1,762 | 7,873 | 16,039 | 0 | 5.4 | 27.1 | 89 |
| | | 3 | 1,499 | 7,381 | 16,698 | 0 | 5.9 | 27.5 | 54 |
| | 3bceeca | 0 | 3,035 | 10,158 | 14,449 | 24,358 | 3.5 | 26.5 | 202 |
| | | 1 | 2,050 | 8,733 | 13,590 | 0 | 4.0 | 26.2 | 154 |
| | | 2 | 1,766 | 7,799 | 16,807 | 0 | 4.0 | 28.2 | 86 |
| | | 3 | 1,471 | 5,116 | 18,995 | 0 | 4.2 | 28.4 | 9 |
| 4, attack | 0fb3323 | 0 | 6,079 | 11,936 | 5,396 | 107,000 | 2.8 | 26.9 | 146 |
| | | 1 | 4,768 | 11,960 | 6,172 | 67,897 | 3.0 | 26.5 | 153 |
| | | 2 | 4,219 | 9,159 | 7,185 | 12,598 | 3.4 | 27.6 | 89 |
| | | 3 | 3,836 | 10,109 | 7,153 | 35,809 | 3.2 | 28.8 | 54 |
| | 3bceeca | 0 | 5,964 | 12,239 | 5,829 | 120,375 | 1.9 | 26.8 | 202 |
| | | 1 | 5,886 | 12,321 | 5,550 | 105,386 | 2.0 | 26.8 | 154 |
| | | 2 | 4,723 | 11,076 | 3,841 | 7,398 | 2.3 | 27.7 | 86 |
| 5, no faults | 38b1e2f | 0 | 3,725 | 9,732 | 7,294 | 0 | 5.1 | 28.6 | 39 |
| | | 1 | 919 | 2,345 | 23,964 | 0 | 5.5 | 28.5 | 2 |
| | | 2 | 776 | 1,510 | 25,594 | 0 | 5.8 | 28.6 | 1 |
| | | 3 | 804 | 1,322 | 25,091 | 0 | 5.6 | 28.5 | 13 |
| | 3bceeca | 0 | 5,915 | 11,690 | 4,848 | 96,189 | 3.3 | 24.4 | 123 |
| | | 1 | 3,555 | 11,977 | 11,437 | 81,276 | 3.4 | 28.1 | 73 |
| | | 2 | 2,650 | 10,658 | 14,348 | 247 | 3.5 | 27.1 | 63 |
| | | 3 | 3,080 | 8,946 | 11,988 | 0 | 3.9 | 26.8 | 47 |

- **Against 0fb3323 without faults, host contention makes the comparison meaningless.** The median p99 is 7.8 s against 7.9 s, but the same 0fb3323 had 3.2 s in series 1, and both commits improved as the wait fell.
- **Under attack 3bceeca was slower in both pairs,** at nearly equal waits, as ad56559 was in series 1. The attacks differ, and the p99 values are lower bounds.
- **Against 38b1e2f, 3bceeca was far slower in every pair:** a median p99 of 10.7 s against 1.5 s. The waits were unequal, so the ratio is unreliable.
  But the wait followed the commit in all four pairs, which independent load on the host does not explain. 3bceeca may cause it, for example by touching more memory; that was not measured.
- **A regression since ad56559 is not excluded.** The run with the least wait had a p99 of 5.1 s, against ad56559's 1.3 to 2.9 s. The two commits were not run alternately.
