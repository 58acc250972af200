# The eleven-minute run of 0.2.0

Thirteen validators settle 30,000 transfers/s for 11 minutes, with an archive. Three are Byzantine and silent. An attacker cuts off another one every
150 ms, except while a fault takes its place. Three validators restart, and two lose their disks.

```sh
printf '%s\n' at_ms,action,validators 60000,kill,0 62000,start,0 120000,wipe,4 270000,power-loss,5 \
    272000,start,5 330000,wipe,7 600000,kill,2 602000,start,2 > faults.csv
pelham-bench run --validators 13 --rate 30000 --duration 660 --payload-bytes 32 --random-ids \
    --byzantine 3 --strategy silent --attacker random --faults faults.csv --client-threads 3 \
    --max-hot-bytes 268435456 --samples samples.csv --plot long-run.svg
```

It is one run, on a 32-core AMD EPYC virtual machine with one disk, beside other work at load averages from 18 to 125.

| measure | result |
| --- | --- |
| transfers | 19.8 million, all certified, with no violation; 23,360/s in the worst 5 s |
| latency | p50 126 ms, p99 567 ms, highest 1,483 ms. The median second's p99 is 377 ms in the first minute, and 344 ms in the last |
| memory, median | 160 MB in the first minute, 455 MB in the seventh, 434 MB in the last. It steps up at each disk replacement. The ID index's filters can still grow to 384 MiB |
| descriptors, median | 134 in the second minute, and 158 in the last. Each [run of the ID index](../docs/internals/storage.md#id-index) holds one |
| local disk without the ID index, median | 210 to 216 MB from the second minute on. One sample of 1,320 was over the limit of 268 MB, by 5% |
| restarts | ready after 0.8 to 1.6 s |
| lost disks | voting after 1.4 and 7.8 s, and fully restored after 41 and 82 s |
| the first minute, afterwards | each honest validator returned 240 sampled transfers at their original positions, with their payloads |

The highest lines of memory and descriptors are validator 5's, whose emulated disk keeps unsynced writes in memory.

The disk limits the run. Even with 32-byte payloads a validator stores about 210 bytes a transfer, so the ten honest ones write 63 MB/s, and filled 43 GiB.
Two hours would take 450 GB, or 1.3 TB with payloads of 2 KB. Eleven minutes cannot rule out a slow leak.
